package example;

import io.micrometer.core.instrument.MeterRegistry;
import io.rowshard.client.MicrometerClientMetrics;
import io.rowshard.client.RowshardClient;
import java.util.List;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;

/** Runs the snippet beside a Reactor Netty server, and binds meters to Spring's Micrometer. */
@SpringBootApplication
public class Main {
  public static void main(String[] arguments) {
    try (var context =
            SpringApplication.run(Main.class, "--server.address=127.0.0.1", "--server.port=0");
        RowshardClient client = RowshardClient.connect("127.0.0.1:7400")) {
      ReadmeSnippet.run();
      MeterRegistry registry = context.getBean(MeterRegistry.class);
      new MicrometerClientMetrics(client.getMetrics(), List.of()).bindTo(registry);
      registry.get("rowshard.client.rows.saved").functionCounter();
    }
  }
}

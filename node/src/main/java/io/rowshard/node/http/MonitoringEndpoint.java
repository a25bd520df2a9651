package io.rowshard.node.http;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsExchange;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import io.rowshard.node.NodeState;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.PeerIdentity.Role;
import io.rowshard.runtime.TlsCredentials;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@code /metrics}, {@code /health} and {@code /ready}. With TLS, callers need role monitor,
 * and role admin for the status page, which shows row keys.
 */
public final class MonitoringEndpoint {
  private static final int LOOP_TIMEOUT_SECONDS = 5;
  private static final int THREAD_COUNT = 4;

  private record Response(int status, String body) {}

  private final Executor loop;
  private final Supplier<NodeState> state;
  private final Supplier<String> metrics;

  /** Both suppliers are called on {@code loop}, so a response also shows that the loop runs. */
  public MonitoringEndpoint(Executor loop, Supplier<NodeState> state, Supplier<String> metrics) {
    this.loop = loop;
    this.state = state;
    this.metrics = metrics;
  }

  public void listen(
      Address address, @Nullable TlsCredentials credentials, @Nullable StatusPage statusPage)
      throws IOException {
    // Without these limits, a caller that sends or reads nothing would hold a thread forever.
    System.setProperty("sun.net.httpserver.maxReqTime", "10");
    System.setProperty("sun.net.httpserver.maxRspTime", "10");
    System.setProperty("jdk.httpserver.maxConnections", "64");
    System.setProperty("sun.net.httpserver.maxIdleConnections", "16");
    HttpServer server = credentials == null ? HttpServer.create() : createHttpsServer(credentials);
    try {
      server.bind(new InetSocketAddress(address.host(), address.port()), 0);
    } catch (BindException e) {
      throw new BindException("cannot listen on " + address + ": " + e.getMessage());
    }
    server.createContext("/", this::handleExchange);
    if (statusPage != null) {
      server.createContext(StatusPage.PATH, exchange -> serveStatusPage(statusPage, exchange));
    }
    server.setExecutor(
        Executors.newFixedThreadPool(
            THREAD_COUNT,
            new ThreadFactoryBuilder().setNameFormat("http-%d").setDaemon(true).build()));
    server.start();
  }

  private static HttpsServer createHttpsServer(TlsCredentials credentials) throws IOException {
    HttpsServer server = HttpsServer.create();
    server.setHttpsConfigurator(
        new HttpsConfigurator(credentials.createSslContext(Role.MONITOR)) {
          @Override
          public void configure(HttpsParameters connection) {
            SSLParameters parameters = getSSLContext().getDefaultSSLParameters();
            parameters.setProtocols(new String[] {TlsCredentials.PROTOCOL});
            parameters.setNeedClientAuth(true);
            connection.setSSLParameters(parameters);
          }
        });
    return server;
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      String method = exchange.getRequestMethod();
      String path = exchange.getRequestURI().getPath();
      Response response =
          method.equals("GET") || method.equals("HEAD")
              ? CompletableFuture.supplyAsync(() -> createResponse(path), loop)
                  .completeOnTimeout(
                      new Response(HTTP_UNAVAILABLE, "the event loop does not respond\n"),
                      LOOP_TIMEOUT_SECONDS,
                      TimeUnit.SECONDS)
                  .join()
              : new Response(HTTP_BAD_METHOD, "use GET\n");
      sendResponse(exchange, response);
    }
  }

  private static void serveStatusPage(StatusPage page, HttpExchange exchange) throws IOException {
    if (exchange instanceof HttpsExchange secure
        && !TlsCredentials.getPeerIdentity(secure.getSSLSession()).role().includes(Role.ADMIN)) {
      try (exchange) {
        sendResponse(exchange, new Response(HTTP_FORBIDDEN, "the status page needs role admin\n"));
      }
    } else {
      page.handle(exchange);
    }
  }

  private static void sendResponse(HttpExchange exchange, Response response) throws IOException {
    byte[] body =
        exchange.getRequestMethod().equals("HEAD") ? new byte[0] : response.body().getBytes(UTF_8);
    exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4; charset=utf-8");
    exchange.sendResponseHeaders(response.status(), body.length == 0 ? -1 : body.length);
    exchange.getResponseBody().write(body);
  }

  private Response createResponse(String path) {
    NodeState current = state.get();
    return switch (path) {
      case "/metrics" -> new Response(HTTP_OK, metrics.get());
      case "/health" -> new Response(HTTP_OK, current.format());
      case "/ready" -> new Response(current.ready() ? HTTP_OK : HTTP_UNAVAILABLE, current.format());
      default ->
          new Response(HTTP_NOT_FOUND, "the paths are /status, /metrics, /health and /ready\n");
    };
  }
}

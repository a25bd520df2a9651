package io.rowshard.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * A SeaweedFS process on loopback with one bucket. It accepts only the credentials that the POM
 * sets for tests.
 */
final class SeaweedServer implements AutoCloseable {
  static final String PROGRAM_VARIABLE = "ROWSHARD_TEST_WEED";
  static final String BUCKET = "backups";

  final URI endpoint;
  final S3Client client;
  private final Path log;
  private final Process process;

  SeaweedServer(Path directory) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                System.getenv(PROGRAM_VARIABLE),
                "server",
                "-ip=127.0.0.1",
                "-dir=.",
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=32",
                "-s3",
                "-s3.port.iceberg=0"));
    List<ServerSocket> sockets = new ArrayList<>();
    for (String service : List.of("s3", "master", "volume", "filer")) {
      for (String option : List.of("port", "port.grpc")) {
        ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        sockets.add(socket);
        command.add("-" + service + "." + option + "=" + socket.getLocalPort());
      }
    }
    endpoint = URI.create("http://127.0.0.1:" + sockets.get(0).getLocalPort());
    client =
        S3Client.builder()
            .endpointOverride(endpoint)
            .region(Region.US_EAST_1)
            .defaultsMode(DefaultsMode.STANDARD)
            .credentialsProvider(EnvironmentVariableCredentialsProvider.create())
            .forcePathStyle(true)
            .build();
    for (ServerSocket socket : sockets) {
      socket.close();
    }
    log = Files.createDirectories(directory).resolve("weed.log");
    process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
  }

  /** Waits for the server to start, which takes many seconds. */
  void createBucket() throws IOException {
    if (!Polling.waitUntil(Duration.ofMinutes(1), this::tryCreateBucket)) {
      throw new IOException("SeaweedFS has not started: " + Files.readString(log));
    }
  }

  private boolean tryCreateBucket() {
    try {
      client.createBucket(request -> request.bucket(BUCKET));
      return true;
    } catch (SdkException e) {
      return false;
    }
  }

  @Override
  public void close() {
    client.close();
    process.destroyForcibly().onExit().join();
  }
}

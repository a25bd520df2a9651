package io.rowshard.backup;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rowshard.protocol.proto.BackupLocation;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.runtime.NettyRuntime;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
final class LocationAccessTest {
  /** More than the buffers of a loopback connection hold. */
  private static final int FILE_BYTES = 32 << 20;

  private static final RunParts RUN =
      new RunParts("cluster", FILE_BYTES, FileInfo.newBuilder().setLength(FILE_BYTES).build());

  private final NettyRuntime runtime = NettyRuntime.create("test", NettyRuntime::halt);
  private final CompletableFuture<Object> threadExit = new CompletableFuture<>();

  @AfterEach
  void closeRuntime() {
    runtime.close();
  }

  @Test
  void uploadThatTheBucketStopsReadingTimesOutAndFreesItsThread() throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      CompletableFuture<?> upload = startUpload(listener);
      try (Socket socket = listener.accept()) {
        socket.getOutputStream().write("HTTP/1.1 100 Continue\r\n\r\n".getBytes(US_ASCII));

        assertThatThrownBy(upload::join).hasMessageContaining("has not answered for 5000 ms");
        assertThat(threadExit.get(20, SECONDS)).isNotNull();
      }
    }
  }

  @Test
  void slowUploadOutlastsTheTimeout() throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      CompletableFuture<?> upload = startUpload(listener);
      try (Socket socket = listener.accept()) {
        socket.getOutputStream().write("HTTP/1.1 100 Continue\r\n\r\n".getBytes(US_ASCII));
        InputStream input = socket.getInputStream();
        for (int index = 0; index < 32; index++) {
          input.skipNBytes(FILE_BYTES / 32);
          Thread.sleep(200);
        }
        socket
            .getOutputStream()
            .write("HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n".getBytes(US_ASCII));

        assertThat(upload.join()).isNotNull();
      }
    }
  }

  @Test
  void truncatedDownloadIsRepeated() throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      LocationAccess access = createAccess(listener);
      CompletableFuture<?> download = runtime.call(() -> access.readPart(RUN, 0, 2));

      answerRequest(listener, "Content-Length: 9\r\n\r\nabc");
      answerRequest(listener, "Content-Length: 3\r\n\r\nabc");

      assertThatThrownBy(download::join).hasMessageContaining("does not have the expected length");
    }
  }

  @Test
  void listingWithoutABodyIsNotEmpty() throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      LocationAccess access = createAccess(listener);
      CompletableFuture<?> listing =
          runtime.call(() -> access.runTask(BackupRepository::listSnapshotNames));

      answerRequest(listener, "Content-Length: 0\r\n\r\n");

      assertThatThrownBy(listing::join).hasMessageContaining("is incomplete");
    }
  }

  private static void answerRequest(ServerSocket listener, String response) throws IOException {
    listener.setSoTimeout(30_000);
    try (Socket socket = listener.accept()) {
      BufferedReader request =
          new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
      while (!request.readLine().isEmpty()) {}
      socket.getOutputStream().write(("HTTP/1.1 200 OK\r\n" + response).getBytes(US_ASCII));
    }
  }

  private CompletableFuture<?> startUpload(ServerSocket listener) throws IOException {
    LocationAccess access = createAccess(listener);
    return runtime.call(
        () -> access.writePart(RUN, 0, new byte[FILE_BYTES + BackupRepository.TRAILER_BYTES]));
  }

  private LocationAccess createAccess(ServerSocket listener) {
    BackupLocation location =
        BackupLocation.newBuilder()
            .setBucket(
                BackupLocation.Bucket.newBuilder()
                    .setEndpoint("http://127.0.0.1:" + listener.getLocalPort())
                    .setRegion("region")
                    .setName("bucket")
                    .setAccessKeyId("key")
                    .setSecretAccessKey("secret"))
            .build();
    return new LocationAccess(
        runtime.getEventLoop(),
        location,
        SECONDS.toNanos(5),
        new LocationAccess.Listener() {
          @Override
          public void onTimeout(CompletableFuture<?> exit) {
            var unused = exit.thenAccept(threadExit::complete);
          }
        });
  }
}

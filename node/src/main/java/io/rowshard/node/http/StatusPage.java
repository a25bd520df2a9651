package io.rowshard.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.io.Resources;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpsExchange;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.ClusterStatus;
import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.rpc.ClusterNetwork;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.Network;
import io.rowshard.runtime.PeerIdentity.Role;
import io.rowshard.runtime.TlsCredentials;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Serves the read-only status page under {@code /status}, with data from the active coordinator.
 */
public final class StatusPage implements HttpHandler {
  public static final String PATH = "/status";

  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(1);
  private static final long LOOP_TIMEOUT_SECONDS = 5;
  private static final AdminRequest REQUEST =
      AdminRequest.newBuilder().setGetStatus(Empty.getDefaultInstance()).build();

  private final EventLoop loop;
  private final List<RpcChannel> coordinators;

  /** The coordinator to ask first. Confined to the loop. */
  private int activeIndex;

  public StatusPage(EventLoop loop, Network transport, List<Address> coordinators) {
    this.loop = loop;
    Network network = ClusterNetwork.createForNode(transport, "", coordinators);
    this.coordinators =
        coordinators.stream().map(address -> new RpcChannel(loop, network, address)).toList();
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      if (!exchange.getRequestMethod().equals("GET")) {
        sendResponse(exchange, HttpURLConnection.HTTP_BAD_METHOD, "text/plain", "use GET\n");
        return;
      }
      switch (exchange.getRequestURI().getPath()) {
        case PATH -> respondWithResource(exchange, "text/html", "status.html");
        case PATH + ".css" -> respondWithResource(exchange, "text/css", "status.css");
        case PATH + ".js" -> respondWithResource(exchange, "text/javascript", "status.js");
        case PATH + ".json" -> respondWithStatus(exchange);
        default ->
            sendResponse(
                exchange, HttpURLConnection.HTTP_NOT_FOUND, "text/plain", "see " + PATH + "\n");
      }
    }
  }

  private void respondWithStatus(HttpExchange exchange) throws IOException {
    CompletableFuture<ClusterStatus> result = new CompletableFuture<>();
    loop.execute(() -> fetchStatus(activeIndex, coordinators.size(), result));
    ClusterStatus status;
    try {
      status = result.orTimeout(LOOP_TIMEOUT_SECONDS, SECONDS).join();
    } catch (CompletionException e) {
      sendResponse(
          exchange,
          HttpURLConnection.HTTP_UNAVAILABLE,
          "text/plain",
          "no active coordinator answers this node\n");
      return;
    }
    sendResponse(
        exchange,
        HttpURLConnection.HTTP_OK,
        "application/json",
        StatusReport.create(status, isAdmin(exchange)).toJson().toString());
  }

  /** Without TLS no caller is authenticated, and this port may be more exposed than the others. */
  private static boolean isAdmin(HttpExchange exchange) throws IOException {
    return exchange instanceof HttpsExchange secured
        && TlsCredentials.getPeerIdentity(secured.getSSLSession()).role().includes(Role.ADMIN);
  }

  private void fetchStatus(int index, int remainingCount, CompletableFuture<ClusterStatus> result) {
    loop.observe(
        coordinators.get(index).call(Methods.ADMIN, REQUEST, CALL_TIMEOUT_NANOS),
        response -> {
          activeIndex = index;
          result.complete(response.getStatus());
        },
        failure -> {
          if (remainingCount > 1) {
            fetchStatus((index + 1) % coordinators.size(), remainingCount - 1, result);
          } else {
            result.completeExceptionally(failure);
          }
        });
  }

  private static void respondWithResource(HttpExchange exchange, String type, String name)
      throws IOException {
    sendResponse(
        exchange,
        HttpURLConnection.HTTP_OK,
        type,
        Resources.toString(Resources.getResource(StatusPage.class, name), UTF_8));
  }

  private static void sendResponse(HttpExchange exchange, int status, String type, String text)
      throws IOException {
    byte[] body = text.getBytes(UTF_8);
    Headers headers = exchange.getResponseHeaders();
    headers.set("Content-Type", type + "; charset=utf-8");
    headers.set(
        "Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'");
    headers.set("X-Content-Type-Options", "nosniff");
    headers.set("Cache-Control", "no-store");
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
  }
}

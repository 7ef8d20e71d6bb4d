package io.verdict.example;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;

/** The example's HTTP: a request is an order id, and a response is a status code. */
final class Http {
  static final int OK = 200;
  static final int PENDING = 202;
  static final int CANCELLED = 409;

  private static final int BAD_REQUEST = 400;
  private static final int MAX_CONNECTIONS = 1_000;
  private static final Duration TIMEOUT = Duration.ofSeconds(15);
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  static {
    System.setProperty("sun.net.httpserver.maxIdleConnections", String.valueOf(MAX_CONNECTIONS));
    System.setProperty("sun.net.httpserver.nodelay", "true");
  }

  private Http() {}

  interface OrderHandler {
    int handleOrder(String orderId) throws IOException;
  }

  static void startServer(int port, OrderHandler handler) throws IOException {
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), port), MAX_CONNECTIONS);
    server.setExecutor(Executors.newCachedThreadPool());
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String orderId = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            boolean valid = orderId.matches("[\\w-]{1,100}");
            exchange.sendResponseHeaders(valid ? handler.handleOrder(orderId) : BAD_REQUEST, -1);
          }
        });
    server.start();
  }

  /**
   * Returns the status code. After any failure but a {@link java.net.ConnectException}, the server
   * may have acted. This client never repeats a POST, unlike {@code HttpURLConnection}.
   */
  static CompletableFuture<Integer> postOrder(int port, String orderId) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port))
            .timeout(TIMEOUT)
            .POST(HttpRequest.BodyPublishers.ofString(orderId))
            .build();
    return CLIENT
        .sendAsync(request, HttpResponse.BodyHandlers.discarding())
        .thenApply(HttpResponse::statusCode);
  }
}

package io.verdict.example;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.concurrent.Executors;

/** The example's HTTP: a request is an order id, and a response is a status code. */
final class Http {
  static final int OK = 200;
  static final int PENDING = 202;
  static final int CANCELLED = 409;

  private static final int BAD_REQUEST = 400;
  private static final int MAX_CONNECTIONS = 1_000;
  private static final int TIMEOUT_MILLIS = 15_000;

  static {
    // By default the JDK silently repeats a failed POST, which could charge twice.
    System.setProperty("sun.net.http.retryPost", "false");
    System.setProperty("http.maxConnections", String.valueOf(MAX_CONNECTIONS));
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

  /** Returns the status code. After an exception the server may or may not have acted. */
  static int postOrder(int port, String orderId) throws IOException {
    HttpURLConnection connection =
        (HttpURLConnection) URI.create("http://127.0.0.1:" + port).toURL().openConnection();
    connection.setReadTimeout(TIMEOUT_MILLIS);
    connection.setDoOutput(true);
    connection.getOutputStream().write(orderId.getBytes(UTF_8));
    return connection.getResponseCode();
  }
}

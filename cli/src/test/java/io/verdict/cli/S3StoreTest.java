package io.verdict.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;

/** Faulty responses of a store. */
class S3StoreTest {
  private static final String LISTING =
      "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>a/b</Key></Contents></ListBucketResult>";

  private HttpServer server;
  private S3Store store;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.start();
    URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    store =
        new S3Store(
            S3Store.createBuilder(endpoint, "us-east-1")
                .credentialsProvider(AnonymousCredentialsProvider.create())
                .build(),
            "bucket",
            "");
  }

  @AfterEach
  void stopServer() {
    store.client().close();
    server.stop(0);
  }

  @Test
  void repeatsAnInterruptedDownload() throws IOException {
    server.createContext("/", interruptFirstResponse("contents", 3));

    assertThat(store.getRange("a/b", 0, 8)).asString(UTF_8).isEqualTo("contents");
  }

  @Test
  void repeatsAListingThatEndsAfterItsHeaders() throws IOException {
    server.createContext("/", interruptFirstResponse(LISTING, 0));

    assertThat(store.listDirectory("a")).containsExactly("b");
  }

  @Test
  void refusesAListingWithoutABody() {
    server.createContext("/", exchange -> exchange.sendResponseHeaders(200, -1));

    assertThatIOException().isThrownBy(() -> store.listDirectory("a"));
  }

  private static HttpHandler interruptFirstResponse(String body, int deliveredBytes) {
    AtomicInteger requestCount = new AtomicInteger();
    return exchange -> {
      exchange.sendResponseHeaders(200, body.length());
      int length = requestCount.getAndIncrement() == 0 ? deliveredBytes : body.length();
      exchange.getResponseBody().write(body.getBytes(UTF_8), 0, length);
      exchange.getResponseBody().flush();
      // It throws after a short body, and the server then closes the connection.
      exchange.getResponseBody().close();
    };
  }
}

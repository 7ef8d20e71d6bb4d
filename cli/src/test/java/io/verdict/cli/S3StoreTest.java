package io.verdict.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.utils.Md5Utils;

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
    store = new S3Store(createBuilder().build(), "bucket", "");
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

  @Test
  @Timeout(value = 90, threadMode = ThreadMode.SEPARATE_THREAD)
  void repeatsAnUploadThatTheStoreStopsReading() throws IOException {
    byte[] contents = new byte[32 << 20];
    AtomicInteger requestCount = new AtomicInteger();
    AtomicLong storedBytes = new AtomicLong();
    server.createContext(
        "/",
        exchange -> {
          // An exchange without a response stays open.
          if (requestCount.getAndIncrement() > 0) {
            storedBytes.set(exchange.getRequestBody().transferTo(OutputStream.nullOutputStream()));
            exchange.sendResponseHeaders(200, -1);
          }
        });

    store.putIfAbsent("a/b", contents);

    assertThat(storedBytes).hasValue(contents.length);
  }

  /** A slow link can still be sending the socket's buffer long after the last write. */
  @Test
  void awaitsTheResponseToABufferedUpload() throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    server.createContext(
        "/",
        exchange -> {
          requestCount.incrementAndGet();
          exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
          Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(12));
          exchange.sendResponseHeaders(200, -1);
        });

    store.putIfAbsent("a/b", new byte[1]);

    assertThat(requestCount).hasValue(1);
  }

  @Test
  void completesAnUploadThatLastsLongerThanTheStallTimeout() throws IOException {
    Duration timeout = Duration.ofSeconds(3);
    byte[] contents = new byte[64 << 20];
    AtomicLong receivedBytes = new AtomicLong();
    server.createContext(
        "/",
        exchange -> {
          for (int partIndex = 0; partIndex < 64; partIndex++) {
            receivedBytes.addAndGet(exchange.getRequestBody().readNBytes(1 << 20).length);
            Uninterruptibles.sleepUninterruptibly(timeout.dividedBy(partIndex < 48 ? 32 : 3_000));
          }
          exchange.sendResponseHeaders(200, -1);
        });

    putWithStallTimeout(contents, timeout);

    assertThat(receivedBytes).hasValue(contents.length);
  }

  private void putWithStallTimeout(byte[] contents, Duration timeout) throws IOException {
    try (S3Client client =
        createBuilder().httpClientBuilder(unused -> new StallTimeoutClient(timeout)).build()) {
      new S3Store(client, "bucket", "").putIfAbsent("a/b", contents);
    }
  }

  @Test
  void sendsContentMd5WithAnUploadAndADeletion() throws IOException {
    Map<String, Boolean> checksumMatchesByMethod = new ConcurrentHashMap<>();
    server.createContext(
        "/",
        exchange -> {
          String method = exchange.getRequestMethod();
          checksumMatchesByMethod.put(
              method,
              Md5Utils.md5AsBase64(exchange.getRequestBody().readAllBytes())
                  .equals(exchange.getRequestHeaders().getFirst("Content-MD5")));
          byte[] body = (method.equals("GET") ? LISTING : "<DeleteResult/>").getBytes(UTF_8);
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });

    store.putIfAbsent("a/b", new byte[] {1, 2, 3});
    store.deleteDirectory("a");

    assertThat(checksumMatchesByMethod).containsEntry("PUT", true).containsEntry("POST", true);
  }

  /** The SDK's provider for {@code credential_process} throws this type. */
  @Test
  void reportsAFailedCredentialRefreshAsAFailureOfTheStore() {
    AwsCredentialsProvider provider =
        () -> {
          throw new IllegalStateException("Failed to refresh process-based credentials.");
        };

    try (S3Client client = createBuilder().credentialsProvider(provider).build()) {
      assertThatIOException()
          .isThrownBy(() -> new S3Store(client, "bucket", "").getObject("a/b"))
          .withMessageContaining("Failed to refresh");
    }
  }

  private S3ClientBuilder createBuilder() {
    URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    return S3Store.createBuilder(endpoint, "us-east-1")
        .credentialsProvider(AnonymousCredentialsProvider.create());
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

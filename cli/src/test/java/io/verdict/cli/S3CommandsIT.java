package io.verdict.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.verdict.cli.TestCluster.CommandResult;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs {@code backup verify} against mocks of an empty bucket and of STS. The process has only the
 * test's environment, so the AWS SDK contacts nothing else.
 */
class S3CommandsIT {
  private static final String ROLE = "arn:aws:iam::123456789012:role/archiver";
  private static final String EMPTY_BACKUP_ERROR = "no restore point";

  /** The command's first two requests check that the store can be read. */
  private static final int OPENING_REQUEST_COUNT = 2;

  @TempDir Path directory;
  private HttpServer server;
  private final AtomicInteger requestCount = new AtomicInteger();

  private interface AccessRule {
    int selectStatus(int requestIndex, String authorization) throws IOException;
  }

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void renewsTheCredentialsOfAWebIdentity() throws Exception {
    List<String> stsRequests = serveExpiringCredentials("AssumeRoleWithWebIdentity");
    serveBucket((index, authorization) -> authorization.contains("=temporary-") ? 200 : 403);
    Path token = Files.writeString(directory.resolve("token"), "test-token");

    CommandResult result =
        runVerify(Map.of("AWS_ROLE_ARN", ROLE, "AWS_WEB_IDENTITY_TOKEN_FILE", token.toString()));

    assertThat(result.error()).contains(EMPTY_BACKUP_ERROR);
    assertThat(stsRequests).hasSizeGreaterThan(1).allMatch(body -> body.contains("test-token"));
  }

  @Test
  void assumesTheRoleOfAProfile() throws Exception {
    serveExpiringCredentials("AssumeRole");
    serveBucket((index, authorization) -> authorization.contains("=temporary-") ? 200 : 403);
    writeCredentials("credentials", "source");
    Files.writeString(
        directory.resolve("config"),
        "[profile archiver]\nsource_profile=default\nrole_arn=" + ROLE + "\n");

    assertThat(runVerify(Map.of("AWS_PROFILE", "archiver")).error()).contains(EMPTY_BACKUP_ERROR);
  }

  @Test
  void reloadsACredentialsFileThatAnOlderFileReplaces() throws Exception {
    Path rotated = writeCredentials("rotated", "second");
    Path credentials = writeCredentials("credentials", "first");
    serveBucket(
        (index, authorization) -> {
          if (index == OPENING_REQUEST_COUNT) {
            Files.move(rotated, credentials, StandardCopyOption.ATOMIC_MOVE);
          }
          return index < OPENING_REQUEST_COUNT || authorization.contains("=second/") ? 200 : 403;
        });

    assertThat(runVerify(Map.of()).error()).contains(EMPTY_BACKUP_ERROR);
  }

  @Test
  void continuesAfterMoreFailuresThanTheSdkRetries() throws Exception {
    writeCredentials("credentials", "first");
    serveBucket(
        (index, authorization) ->
            index >= OPENING_REQUEST_COUNT && index < OPENING_REQUEST_COUNT + 6 ? 503 : 200);

    CommandResult result = runVerify(Map.of());

    assertThat(result.error()).contains("Retrying", EMPTY_BACKUP_ERROR);
    assertThat(result.exitCode()).isEqualTo(ExitCode.ERROR);
  }

  @Test
  void doesNotReportAnUnavailableStoreAsDamage() throws Exception {
    writeCredentials("credentials", "first");
    serveBucket((index, authorization) -> 503);

    CommandResult result = runVerify(Map.of());

    assertThat(result.exitCode()).isEqualTo(ExitCode.UNKNOWN);
    assertThat(result.error()).contains("not verified", "503");
  }

  private Path writeCredentials(String fileName, String accessKeyId) throws IOException {
    return Files.writeString(
        directory.resolve(fileName),
        "[default]\naws_access_key_id=%s\naws_secret_access_key=secret\n".formatted(accessKeyId));
  }

  private void serveBucket(AccessRule rule) {
    server.createContext(
        "/bucket",
        exchange -> {
          int status =
              rule.selectStatus(
                  requestCount.getAndIncrement(),
                  exchange.getRequestHeaders().getFirst("Authorization"));
          sendResponse(
              exchange,
              status,
              status == 200
                  ? "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"
                  : "<Error><Code>TestError</Code></Error>");
        });
  }

  /** Returns the requests' bodies. The SDK renews credentials a minute before they expire. */
  private List<String> serveExpiringCredentials(String action) {
    List<String> requests = new CopyOnWriteArrayList<>();
    server.createContext(
        "/",
        exchange -> {
          requests.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
          sendResponse(
              exchange,
              200,
              """
              <%1$sResponse><%1$sResult><Credentials>
              <AccessKeyId>temporary-%2$d</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>
              <SessionToken>session</SessionToken><Expiration>%3$s</Expiration>
              </Credentials></%1$sResult></%1$sResponse>
              """
                  .formatted(action, requests.size(), Instant.now().plusSeconds(30)));
        });
    return requests;
  }

  private static void sendResponse(HttpExchange exchange, int status, String body)
      throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, body.length());
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }

  private CommandResult runVerify(Map<String, String> variables) throws Exception {
    String endpoint = "http://127.0.0.1:" + server.getAddress().getPort();
    Path errorFile = directory.resolve("error");
    ProcessBuilder builder =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                Verdict.class.getName(),
                "backup",
                "verify",
                "--from=s3://bucket",
                "--s3-endpoint=" + endpoint)
            .redirectError(errorFile.toFile());
    builder.environment().clear();
    builder.environment().putAll(variables);
    builder
        .environment()
        .putAll(
            Map.of(
                "AWS_EC2_METADATA_DISABLED",
                "true",
                "AWS_REGION",
                "us-east-1",
                "AWS_ENDPOINT_URL_STS",
                endpoint,
                "AWS_CONFIG_FILE",
                directory.resolve("config").toString(),
                "AWS_SHARED_CREDENTIALS_FILE",
                directory.resolve("credentials").toString()));
    Process process = builder.start();
    try {
      assertThat(process.waitFor(2, TimeUnit.MINUTES)).isTrue();
      return new CommandResult(process.exitValue(), "", Files.readString(errorFile));
    } finally {
      process.destroyForcibly();
    }
  }
}

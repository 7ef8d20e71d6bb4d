package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

/** A MinIO process on loopback, from the directory that .ci/install-minio has filled. */
record MinioServer(Process process, URI endpoint) implements AutoCloseable {
  static final String DIRECTORY_VARIABLE = "VERDICT_MINIO";
  static final String BUCKET = "backups";
  private static final String REGION = "us-east-1";
  private static final String ACCESS_KEY = "verdict-test";
  private static final String SECRET_KEY = "verdict-test-password";

  /**
   * With these, {@link #getOptions} and no profile, the AWS SDK contacts nothing but the endpoint.
   */
  static final Map<String, String> CLIENT_ENVIRONMENT =
      Map.of(
          "AWS_ACCESS_KEY_ID",
          ACCESS_KEY,
          "AWS_SECRET_ACCESS_KEY",
          SECRET_KEY,
          "AWS_EC2_METADATA_DISABLED",
          "true",
          "AWS_CONFIG_FILE",
          "/dev/null",
          "AWS_SHARED_CREDENTIALS_FILE",
          "/dev/null");

  static MinioServer startServer(Path directory) throws IOException {
    int port = FreePorts.reserveRange(2);
    // MinIO takes each subdirectory of its data directory for a bucket.
    Files.createDirectories(directory.resolve("objects").resolve(BUCKET));
    ProcessBuilder builder =
        new ProcessBuilder(
            System.getenv(DIRECTORY_VARIABLE) + "/bin/minio",
            "server",
            "--quiet",
            "--address=127.0.0.1:" + port,
            "--console-address=127.0.0.1:" + (port + 1),
            "--certs-dir=" + directory.resolve("certs"),
            directory.resolve("objects").toString());
    builder.environment().clear();
    builder
        .environment()
        .putAll(
            Map.of(
                "HOME",
                directory.toString(),
                "MINIO_ROOT_USER",
                ACCESS_KEY,
                "MINIO_ROOT_PASSWORD",
                SECRET_KEY,
                "MINIO_UPDATE",
                "off",
                "MINIO_BROWSER",
                "off"));
    MinioServer server =
        new MinioServer(
            builder
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("minio.log").toFile())
                .start(),
            URI.create("http://127.0.0.1:" + port));
    try {
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptions()
          .until(() -> server.openStore("").listDirectory("chains").isEmpty());
    } catch (RuntimeException failure) {
      server.close();
      throw failure;
    }
    return server;
  }

  void sendSignal(String name) throws IOException, InterruptedException {
    assertThat(
            new ProcessBuilder("sh", "-c", "kill -%s %d".formatted(name, process.pid()))
                .start()
                .waitFor())
        .isZero();
  }

  List<String> getOptions() {
    return List.of("--s3-endpoint=" + endpoint, "--s3-region=" + REGION);
  }

  S3Store openStore(String prefix) {
    return new S3Store(
        S3Store.createBuilder(endpoint, REGION)
            .credentialsProvider(
                StaticCredentialsProvider.create(
                    AwsBasicCredentials.create(ACCESS_KEY, SECRET_KEY)))
            .build(),
        BUCKET,
        prefix);
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}

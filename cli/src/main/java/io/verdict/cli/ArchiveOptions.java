package io.verdict.cli;

import io.verdict.server.backup.archive.Archive;
import io.verdict.server.backup.archive.DirectoryStore;
import io.verdict.server.backup.archive.ObjectStore;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A mixin for the location of an online backup. */
final class ArchiveOptions {
  /** It covers the write and the sync of a whole object, while 15 others are being written. */
  private static final Duration DIRECTORY_TIMEOUT = Duration.ofMinutes(1);

  @Option(
      names = {"--to", "--from"},
      paramLabel = "URL",
      description = "An online backup: a directory, or s3://BUCKET/PREFIX.")
  @Nullable String url;

  @Option(
      names = "--s3-endpoint",
      paramLabel = "URL",
      description = "The server of an S3-compatible store, such as https://minio:9000.")
  @Nullable URI endpoint;

  @Option(
      names = "--s3-region",
      paramLabel = "REGION",
      description = "The bucket's region. By default the AWS SDK finds it, like the credentials.")
  @Nullable String region;

  /** Fails at once if the store cannot be read. */
  ObjectStore openStore() throws IOException {
    if (url == null || url.isBlank()) {
      throw new IllegalArgumentException("Give the backup's URL with --to or --from");
    }

    ObjectStore store = createStore(url);
    new Archive(store).listChains();
    return store;
  }

  private ObjectStore createStore(String location) throws IOException {
    if (location.matches("(?i)s3://[^/?#]+(/[^?#]*)?")) {
      return S3Store.openStore(URI.create(location), endpoint, region);
    } else if (endpoint != null || region != null) {
      throw new IllegalArgumentException(
          "--s3-endpoint and --s3-region need a URL of the form s3://BUCKET/PREFIX, not "
              + location);
    } else if (location.matches("(?i)file:/.*")) {
      return openDirectory(Path.of(URI.create(location)));
    } else if (location.matches("\\s*\\w+:/.*")) {
      throw new IllegalArgumentException(
          "'%s' is neither a directory nor of the form s3://BUCKET/PREFIX".formatted(location));
    }
    return openDirectory(Path.of(location));
  }

  private static ObjectStore openDirectory(Path root) {
    return new TimeLimitedStore(new DirectoryStore(root), DIRECTORY_TIMEOUT);
  }
}

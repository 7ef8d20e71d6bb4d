package io.verdict.cli;

import io.verdict.protocol.PastedText;
import io.verdict.protocol.transaction.KeyAge;
import java.time.Instant;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Refuses a {@code --key} that is probably not the key that its user means. */
final class KeyOptions {
  @Option(
      names = "--exact",
      description =
          "Accept a key that starts or ends with whitespace, quotes or punctuation, has invisible"
              + " characters, or resembles a handle.")
  boolean exact;

  @Option(
      names = "--key-created-at",
      paramLabel = "TIME",
      description =
          "When the key was created, such as 2027-01-31T09:30:00Z. A negative answer is then"
              + " withheld if a commit since that time may have expired or been lost.")
  @Nullable String creationTime;

  @Nullable Instant parseCreationTime(@Nullable String key) {
    if (creationTime != null && key == null) {
      throw new IllegalArgumentException("--key-created-at needs --key");
    }
    return creationTime == null ? null : KeyAge.parseCreationTime("--key-created-at", creationTime);
  }

  void checkDelimiters(String key) {
    String strippedKey = PastedText.stripDelimiters(key);
    if (!exact && !strippedKey.equals(key)) {
      throw new IllegalArgumentException(
          "--key %s is another key than %s; correct it, or add --exact"
              .formatted(PastedText.formatVisibly(key), PastedText.formatVisibly(strippedKey)));
    }
  }

  void checkUnambiguous(String key, UUID clusterId) {
    checkDelimiters(key);
    if (!exact && PastedText.resemblesHandle(key, clusterId)) {
      throw new IllegalArgumentException(
          "--key resembles a handle; give a handle to `txn status` or `txn resolve` without --key,"
              + " or add --exact");
    }
  }
}

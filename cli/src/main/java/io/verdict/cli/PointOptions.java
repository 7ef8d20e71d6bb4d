package io.verdict.cli;

import io.verdict.server.backup.archive.Archive;
import io.verdict.server.backup.archive.Catalog;
import io.verdict.server.backup.archive.Manifest;
import io.verdict.server.backup.archive.ObjectStore;
import io.verdict.server.backup.archive.PointId;
import java.io.IOException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A mixin that selects a restore point of an online backup. */
final class PointOptions {
  @Option(
      names = "--point",
      paramLabel = "ID",
      description = "A restore point, as `backup list` shows it.")
  @Nullable String id;

  @Option(
      names = "--time",
      paramLabel = "TIME",
      description = "The last restore point at or before this time, such as 2027-01-10T03:00:00Z.")
  @Nullable Instant time;

  boolean isGiven() {
    return id != null || time != null;
  }

  /** Returns the newest restore point if neither option is given. */
  Manifest findPoint(ObjectStore store) throws IOException {
    if (id != null && time != null) {
      throw new IllegalArgumentException("Give --point or --time, not both");
    }

    Catalog catalog = new Catalog(new Archive(store));
    if (id != null) {
      return catalog.readPoint(PointId.parseId(id));
    }
    return time == null ? catalog.findNewestPoint() : catalog.findPoint(time);
  }
}

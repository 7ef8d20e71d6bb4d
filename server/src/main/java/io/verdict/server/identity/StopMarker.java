package io.verdict.server.identity;

import io.verdict.protocol.codec.Codec;
import io.verdict.runtime.Disk;
import java.io.IOException;

/**
 * The last run that stopped on request. A copy of a later, running node cannot name its own run.
 */
public record StopMarker(long incarnationId) {
  public static final RecordFile<StopMarker> FILE =
      new RecordFile<>("stopped", Codec.of(StopMarker.class));

  /** Returns whether the last run in {@code disk} is known to have ended. */
  public static boolean isStopped(Disk disk) throws IOException {
    StopMarker marker = FILE.readRecord(disk);
    DirectoryIdentity identity = DirectoryIdentity.FILE.readRecord(disk);
    return marker != null && identity != null && identity.isLastRun(marker.incarnationId());
  }
}

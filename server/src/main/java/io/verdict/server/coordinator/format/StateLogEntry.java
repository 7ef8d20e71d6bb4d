package io.verdict.server.coordinator.format;

import java.util.List;

/**
 * The payload of a state-log entry: the records that the leader appended in one iteration.
 *
 * @param logTimeMillis advances with the monotonic clocks of successive leaders
 * @param keyHorizonMillis keys committed before this log time may be deleted
 * @param handleHorizonMillis a key handle from before this log time can no longer rule out a commit
 */
public record StateLogEntry(
    long logTimeMillis,
    long keyHorizonMillis,
    long handleHorizonMillis,
    List<StateRecord> records) {
  private static final VersionedCodec<StateLogEntry> CODEC =
      new VersionedCodec<>(StateLogEntry.class, 1);

  public static StateLogEntry decodePayload(byte[] payload) {
    return CODEC.decode(payload);
  }

  public byte[] encodePayload() {
    return CODEC.encode(this);
  }
}

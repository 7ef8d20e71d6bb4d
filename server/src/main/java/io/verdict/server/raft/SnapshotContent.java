package io.verdict.server.raft;

import io.verdict.protocol.codec.Codec;
import io.verdict.protocol.codec.Tag;

/** The format of {@link Snapshot#data}. The tag is its version. */
public sealed interface SnapshotContent {
  Codec<SnapshotContent> CODEC = Codec.of(SnapshotContent.class);

  /** Returns the generation of the replica that stores the snapshot. */
  long generation();

  Membership membership();

  byte[] state();

  static SnapshotContent decode(Snapshot snapshot) {
    return CODEC.decode(snapshot.data());
  }

  static byte[] encode(long generation, Membership membership, byte[] state) {
    Version1 content = new Version1(generation, membership, state);
    return state.length > 1 << 20 ? CODEC.encodeLargeValue(content) : CODEC.encode(content);
  }

  @Tag(1)
  record Version1(long generation, Membership membership, byte[] state)
      implements SnapshotContent {}
}

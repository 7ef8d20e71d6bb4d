package io.verdict.server.controller;

import io.verdict.protocol.codec.Codec;
import io.verdict.protocol.codec.Tag;
import io.verdict.protocol.metadata.MetadataDelta;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The disk formats of the metadata log. A record's tag is its format version. */
public sealed interface MetadataRecord {
  Codec<MetadataRecord> CODEC = Codec.of(MetadataRecord.class);

  /** A log entry; {@code requestId} is that of the admin request that caused it, if any. */
  @Tag(1)
  record Entry(@Nullable UUID requestId, MetadataDelta delta) implements MetadataRecord {}

  /** A snapshot; {@code recentRequestIds} is ordered oldest first. */
  @Tag(2)
  record State(long version, List<UUID> recentRequestIds, MetadataDelta snapshot)
      implements MetadataRecord {}
}

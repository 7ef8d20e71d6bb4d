package io.verdict.server.partition.log;

import io.verdict.protocol.codec.TaggedField;

/**
 * What a replica has learned from another one about committed entries that it may still lack. It is
 * not part of the replicated state, and tells a recovery deleted records from missing ones.
 *
 * @param startOffset all records below it are deleted
 * @param compactedEndOffset chunks hold the records from {@code startOffset} up to it
 * @param discardedEndOffset a replica had stored the records below it, until a snapshot replaced
 *     them. It is 0 below cluster version 4
 */
public record SourceOffsets(
    long startOffset, long compactedEndOffset, @TaggedField(1) long discardedEndOffset) {
  public static final SourceOffsets UNKNOWN = new SourceOffsets(0, 0, 0);
}

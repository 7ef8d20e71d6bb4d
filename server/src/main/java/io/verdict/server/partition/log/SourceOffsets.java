package io.verdict.server.partition.log;

/**
 * What a replica has learned from another one about committed entries that it may still lack. It is
 * not part of the replicated state, and tells a recovery deleted records from missing ones.
 *
 * @param startOffset all records below it are deleted
 * @param compactedEndOffset chunks hold the records from {@code startOffset} up to it
 */
public record SourceOffsets(long startOffset, long compactedEndOffset) {
  public static final SourceOffsets UNKNOWN = new SourceOffsets(0, 0);
}

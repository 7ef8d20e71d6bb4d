package io.verdict.client.consumer;

import org.jspecify.annotations.Nullable;

/**
 * Why a record needs reconciliation.
 *
 * @param failure the exception for {@code PROCESSING_FAILED} and {@code INVALID_KEY}
 */
public record ReconciliationCause(Reason reason, @Nullable Exception failure) {
  /** The kinds of cause. */
  public enum Reason {
    /**
     * The key was claimed by a consumer that did not store its completion, or for another record.
     */
    ALREADY_CLAIMED,
    /** {@link RecordHandler#processRecord} threw. */
    PROCESSING_FAILED,
    /** The key was closed by a resolve, so the record was not processed. */
    KEY_CLOSED,
    /** An earlier claim may have expired with the key retention, or been lost in a restore. */
    CLAIM_UNVERIFIABLE,
    /**
     * {@link RecordHandler#getIdempotencyKey} threw or returned no valid key; nothing was
     * processed. If a deserializer threw, the record has no key and value, and the failure is a
     * {@code RecordDeserializationException} with their bytes.
     */
    INVALID_KEY
  }
}

package io.verdict.server.runtime;

/** What happened to a producer's slow transactions in one partition. */
public enum DeferralEvent {
  /** They gave up their offsets. */
  DEFERRED,
  /** One of them ended while the evidence for a deferral was being read. */
  UNNECESSARY,
  /** They took offsets again before they committed, and block readers. */
  REVOKED,
  /** No majority of their shard's replicas gave a conclusive answer in time. */
  EVIDENCE_TIMEOUT,
  /** One could not be deferred, and its abort was requested because it kept blocking readers. */
  BLOCKING_TIMEOUT
}

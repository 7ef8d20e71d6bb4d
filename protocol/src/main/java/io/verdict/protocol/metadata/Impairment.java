package io.verdict.protocol.metadata;

/**
 * The controllers' finding that a running broker serves worse than its peers.
 *
 * @param demoted whether its leaderships are moved away; false while that would not help, or too
 *     many other brokers are demoted
 * @param detail the evidence, for the operator
 */
public record Impairment(int nodeId, Cause cause, boolean demoted, String detail) {
  /** What is wrong with the broker. */
  public enum Cause {
    /** Most of its replication peers get no response from one of its event loops. */
    UNRESPONSIVE,
    /** Most of its replication peers measure a much longer round trip to it than is usual. */
    SLOW,
    /** One of its disk operations makes no progress, or its disk is full. */
    DISK,
    /** It retransmits far more packets than the other brokers. */
    PACKET_LOSS,
    /** It is about to exit, so its clients should leave it now. */
    STOPPING
  }
}

package io.verdict.protocol.message;

/**
 * The work that event loops do, which unlike their CPU time does not depend on the processor. Small
 * requests cost by their number and large ones by their size, so the two are never added.
 *
 * @param clientBytesPerSecond the records that clients write and fetch
 */
public record WorkRate(long messagesPerSecond, long clientBytesPerSecond) {
  public static final WorkRate ZERO = new WorkRate(0, 0);

  public WorkRate addRate(WorkRate other) {
    return new WorkRate(
        messagesPerSecond + other.messagesPerSecond,
        clientBytesPerSecond + other.clientBytesPerSecond);
  }
}

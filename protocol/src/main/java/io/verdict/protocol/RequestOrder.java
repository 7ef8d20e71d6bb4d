package io.verdict.protocol;

/**
 * Tells which changes a request may overwrite: those that precede its sender's decision to send it.
 * Any other change may have been made after the sender abandoned the request.
 *
 * @param baseVersion a value of the receiver's clock, such as the metadata version, that was
 *     reached before the request was sent
 * @param sessionId random for each sender
 * @param sequence orders the requests of one session
 */
public record RequestOrder(long baseVersion, long sessionId, long sequence) {
  /** For a request that has no order, or whose own protocol orders it. */
  public static final RequestOrder UNCONDITIONAL = new RequestOrder(Long.MAX_VALUE, 0, 0);

  public RequestOrder withBaseVersion(long version) {
    return new RequestOrder(version, sessionId, sequence);
  }
}

package io.verdict.protocol.message;

import io.verdict.protocol.codec.Tag;
import io.verdict.protocol.fault.Fault;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Messages that control a node's fault injection. Each request gets one {@link FaultStatus}. */
public sealed interface FaultMessage extends Message {
  /** Connections to this group id are exempt from injected faults, so faults can be cleared. */
  int CONTROL_GROUP_ID = Integer.MIN_VALUE;

  /**
   * Starts a fault, unless one with {@code faultId} is active.
   *
   * @param durationMillis when the node ends the fault by itself; 0 means never
   */
  @Tag(1)
  record InjectFault(long faultId, Fault fault, long durationMillis) implements FaultMessage {}

  /** Ends every active fault. */
  @Tag(2)
  record ClearFaults() implements FaultMessage {}

  /** Changes nothing. */
  @Tag(3)
  record GetFaults() implements FaultMessage {}

  /**
   * The node's state after a request.
   *
   * @param electionCount the elections that this incarnation has won
   * @param error why the request was refused, or null
   */
  @Tag(4)
  record FaultStatus(
      long incarnationId, long electionCount, List<Fault> faults, @Nullable String error)
      implements FaultMessage {}
}

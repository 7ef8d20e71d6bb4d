package io.verdict.client;

import io.verdict.protocol.ErrorCode;
import java.util.List;

/**
 * The open transactions that the brokers have reported, oldest first. Like {@link ToolRequests}, it
 * is not an API for applications.
 *
 * @param unansweredPartitionCount the partitions for which no leader with a quorum has answered
 * @param isTruncated whether a broker has reported only its oldest transactions
 */
public record OpenTransactionListing(
    List<OpenTransaction> transactions, int unansweredPartitionCount, boolean isTruncated) {

  /** Throws NO_QUORUM unless every partition has answered. */
  public void checkCoverage() {
    if (unansweredPartitionCount > 0) {
      throw new VerdictException(
          ErrorCode.NO_QUORUM,
          "%d partitions have no leader or quorum, so an open transaction could be missed"
              .formatted(unansweredPartitionCount));
    }
  }
}

package io.verdict.client.internal.producer;

import io.verdict.client.KeyCoverage;
import io.verdict.client.internal.routing.GatewayClient;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.RequestTable;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage.GetKeyCoverage;
import io.verdict.protocol.message.CoordinatorMessage.KeyCoverageReport;
import io.verdict.protocol.net.EventLoop;

/**
 * Ends the calls whose key is closed, once their shard has reported its coverage. Confined to the
 * event loop.
 */
final class ClosedKeyReporter {
  private final EventLoop loop;

  private final RequestTable<Long, KeyedCommitCall> requests;
  private long nextRequestId;

  ClosedKeyReporter(EventLoop loop, GatewayClient view) {
    this.loop = loop;
    requests = view.createRequestTable();
  }

  void addCall(KeyedCommitCall call, int shard) {

    long requestId = nextRequestId++;
    requests.addRequest(
        requestId, GroupIds.getShardGroupId(shard), new GetKeyCoverage(requestId, shard), call);
  }

  void receiveReport(KeyCoverageReport report) {
    RequestTable.Request<KeyedCommitCall> request =
        requests.completeRequest(report.requestId(), report.error());
    if (request == null) {
      return;
    }
    if (report.error() != ErrorCode.NONE) {
      request.state.expireWithError(report.error());
      return;
    }
    KeyCoverage coverage =
        KeyCoverage.fromAge(loop, report.horizonAgeMillis(), report.lostIntervals());
    request.state.completeCall(coverage.createClosedOutcome(request.state.handle));
  }

  void removeEndedCalls() {
    requests.removeRequests(CommitCall::isDone);
  }
}

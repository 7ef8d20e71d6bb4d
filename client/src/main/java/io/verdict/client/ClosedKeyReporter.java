package io.verdict.client;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage.GetKeyCoverage;
import io.verdict.protocol.message.CoordinatorMessage.KeyCoverageReport;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.Versions;
import java.util.List;

/**
 * Ends the calls whose key is closed, once their shard has reported its coverage. Confined to the
 * event loop.
 */
final class ClosedKeyReporter {
  private final EventLoop loop;
  private final ClusterView view;
  private final RequestTable<Long, KeyedCommitCall> requests;
  private long nextRequestId;

  ClosedKeyReporter(EventLoop loop, ClusterView view, ClientConfig config) {
    this.loop = loop;
    this.view = view;
    requests = new RequestTable<>(loop, view, config, ResendTimer.PRODUCER_RESEND_RATE);
  }

  void addCall(KeyedCommitCall call, int shard) {
    if (view.getMetadata().getClusterVersion() < Versions.V2) {
      // The shard may not know the request, so no earlier commit is ruled out.
      call.completeCall(KeyCoverage.fromAge(loop, 0, List.of()).createClosedOutcome(call.handle));
      return;
    }
    long requestId = nextRequestId++;
    requests.addRequest(
        requestId,
        new RequestTable.Request<>(
            GroupIds.getShardGroupId(shard), new GetKeyCoverage(requestId, shard), call));
  }

  void receiveReport(KeyCoverageReport report) {
    RequestTable.Request<KeyedCommitCall> request = requests.getRequest(report.requestId());
    if (request == null) {
      return;
    }
    if (report.error() != ErrorCode.NONE) {
      requests.resendAfterBackoff(request);
      return;
    }
    requests.removeRequest(report.requestId());
    KeyCoverage coverage =
        KeyCoverage.fromAge(loop, report.horizonAgeMillis(), report.lostIntervals());
    request.state.completeCall(coverage.createClosedOutcome(request.state.handle));
  }

  void resendToGroup(int groupId) {
    requests.resendToGroup(groupId);
  }

  void removeEndedCalls() {
    requests.getRequests().removeIf(request -> request.state.isDone());
  }
}

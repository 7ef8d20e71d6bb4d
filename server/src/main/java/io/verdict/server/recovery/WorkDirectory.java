package io.verdict.server.recovery;

import io.verdict.protocol.codec.Codec;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.runtime.Disk;
import io.verdict.server.identity.RecordFile;
import io.verdict.server.recovery.inspect.NodeInspector;
import io.verdict.server.recovery.inspect.NodeSummary;
import io.verdict.server.recovery.plan.InspectedCluster;
import io.verdict.server.recovery.plan.RecoveryPlan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The files of a recovery whose nodes are on separate machines. The operator copies them between
 * those machines. Every method blocks.
 */
public record WorkDirectory(Disk disk) {
  private static final String SUMMARY_SUFFIX = ".summary";

  /** The transactions for whose markers every node must be inspected again. */
  record SearchRequest(List<TransactionId> transactionIds) {
    static final RecordFile<SearchRequest> FILE =
        new RecordFile<>("search-request", Codec.of(SearchRequest.class));
  }

  /**
   * Returns the name of the summary, which answers this directory's search request if there is one.
   */
  public String inspectNode(Disk dataDirectory) throws IOException {
    SearchRequest request = SearchRequest.FILE.readOptionalRecord(disk);
    NodeSummary summary =
        NodeInspector.inspectNode(
            dataDirectory, request == null ? List.of() : request.transactionIds());
    String name = "node-" + summary.getNodeId() + SUMMARY_SUFFIX;
    NodeSummary.FILE.withPath(name).writeRecord(disk, summary);
    return name;
  }

  /** Removes the plan too, so that it is not applied after its successor could not be made. */
  public InspectedCluster readSummaries(Set<Integer> excludedNodeIds, Set<Integer> importedNodeIds)
      throws IOException {
    RecoveryPlan.FILE.deleteRecord(disk);
    List<NodeSummary> summaries = new ArrayList<>();
    for (String name : disk.listDirectory("")) {
      if (name.endsWith(SUMMARY_SUFFIX)) {
        summaries.add(NodeSummary.FILE.withPath(name).readRequiredRecord(disk));
      }
    }
    return new InspectedCluster(summaries, excludedNodeIds, importedNodeIds);
  }

  public void writeSearchRequest(InspectedCluster cluster) throws IOException {
    SearchRequest.FILE.writeRecord(disk, new SearchRequest(cluster.listUnsettledIds()));
  }

  public void writePlan(RecoveryPlan plan) throws IOException {
    RecoveryPlan.FILE.writeRecord(disk, plan);
  }
}

package io.verdict.server.backup.source;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.message.BackupMessage.GetLogEnds;
import io.verdict.protocol.message.BackupMessage.LogBounds;
import io.verdict.protocol.message.BackupMessage.LogEnds;
import io.verdict.protocol.net.Connection;
import io.verdict.server.partition.Broker;
import io.verdict.server.partition.Partition;
import io.verdict.server.raft.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.MutableInteger;

/** Reports the applied indexes of the partitions that one event loop leads. */
public record LogEndReporter(int nodeId, Broker broker) {
  public void reportEnds(Connection connection, GetLogEnds request) {
    List<LogBounds> logs = new ArrayList<>();
    MutableInteger pendingCount = new MutableInteger(request.minEpochsByGroupId().size());
    request
        .minEpochsByGroupId()
        .forEach(
            (groupId, minEpoch) -> {
              Partition partition = broker.getPartition(groupId);
              Consumer<Boolean> completePartition =
                  isReady -> {
                    if (isReady) {
                      Replica replica = requireNonNull(partition).getReplica();
                      logs.add(
                          new LogBounds(
                              groupId,
                              nodeId,
                              replica.getLogReader().getBaseIndex(),
                              replica.getAppliedIndex()));
                    }
                    if (pendingCount.decrementAndGet() == 0) {
                      connection.send(new LogEnds(request.requestId(), logs));
                    }
                  };
              if (partition == null
                  || !partition.isLeader()
                  || partition.getLeaderEpoch() < minEpoch
                  || (request.awaitsFence()
                      && !requireNonNull(partition.getLeader()).hasAppliedLastChange())) {
                completePartition.accept(false);
              } else if (request.awaitsDeferredCommits()) {
                partition.runAfterDeferredCommits(completePartition);
              } else {
                completePartition.accept(true);
              }
            });
  }
}

package io.verdict.server.coordinator.epoch;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.CoordinatorMessage.ListOpenEpochs;
import io.verdict.protocol.message.CoordinatorMessage.OpenEpochs;
import io.verdict.protocol.message.CoordinatorMessage.PrincipalEpochs;
import io.verdict.protocol.net.Connection;
import io.verdict.server.coordinator.format.ProducerEpoch;
import io.verdict.server.coordinator.state.EpochOutbox;
import io.verdict.server.coordinator.state.LeaderLog;
import io.verdict.server.coordinator.state.ShardState;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Gives a broker the open epochs of a leader's own producers, so that it need not check each. */
public final class EpochLister {
  /** Bounds the message, even if each epoch has its own principal. Brokers check the others. */
  private static final int MAX_EPOCH_COUNT = 8_192;

  private final ShardState state;
  private final LeaderLog log;

  /** Brokers ask at the same time. This is the list at the two numbers of the outbox below. */
  private List<PrincipalEpochs> principals = List.of();

  private long listedChangeNumber = -1;
  private long listedPropagatedNumber = -1;

  public EpochLister(ShardState state, LeaderLog log) {
    this.state = state;
    this.log = log;
  }

  public void handleRequest(Connection connection, ListOpenEpochs request) {
    if (log.getQueryError() == ErrorCode.NONE) {
      log.confirmLeadership(
          () -> {
            if (connection.isWritable()) {
              connection.send(new OpenEpochs(request.requestId(), request.shard(), listEpochs()));
            }
          });
    }
  }

  /** Every change of an epoch of this shard's producers passes through the outbox. */
  private List<PrincipalEpochs> listEpochs() {
    EpochOutbox outbox = state.getOutbox();
    if (listedChangeNumber != outbox.getLastNumber()
        || listedPropagatedNumber != outbox.getPropagatedNumber()) {
      listedChangeNumber = outbox.getLastNumber();
      listedPropagatedNumber = outbox.getPropagatedNumber();
      Map<String, List<ProducerEpoch>> epochsByPrincipal =
          state.getOpenEpochs().stream()
              .filter(
                  epoch ->
                      state.isHomeShard(epoch.getProducerId())
                          && !outbox.hasChange(epoch.getProducerId()))
              .limit(MAX_EPOCH_COUNT)
              .collect(groupingBy(ProducerEpoch::getPrincipal, TreeMap::new, toList()));
      principals = epochsByPrincipal.values().stream().map(EpochLister::createColumns).toList();
    }
    return principals;
  }

  private static PrincipalEpochs createColumns(List<ProducerEpoch> epochs) {
    return new PrincipalEpochs(
        epochs.get(0).getPrincipal(),
        epochs.stream().mapToLong(ProducerEpoch::getProducerId).toArray(),
        epochs.stream().mapToInt(ProducerEpoch::getEpoch).toArray());
  }
}

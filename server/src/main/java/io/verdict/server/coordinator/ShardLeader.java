package io.verdict.server.coordinator;

import io.verdict.server.coordinator.decision.BrokerLinks;
import io.verdict.server.coordinator.decision.CurrentTransactionFinder;
import io.verdict.server.coordinator.decision.DecisionReader;
import io.verdict.server.coordinator.decision.DecisionResponder;
import io.verdict.server.coordinator.decision.DeferralMarker;
import io.verdict.server.coordinator.decision.DeletionMarker;
import io.verdict.server.coordinator.decision.ProducerDirectory;
import io.verdict.server.coordinator.decision.TransactionManager;
import io.verdict.server.coordinator.epoch.EpochAllocator;
import io.verdict.server.coordinator.epoch.EpochEvictor;
import io.verdict.server.coordinator.epoch.EpochLister;
import io.verdict.server.coordinator.epoch.EpochPropagator;
import io.verdict.server.coordinator.epoch.ProducerManager;
import io.verdict.server.coordinator.key.KeyManager;
import io.verdict.server.coordinator.state.LeaderLog;
import io.verdict.server.coordinator.state.ShardState;
import io.verdict.server.coordinator.store.ShardStore;
import io.verdict.server.raft.Replica;
import io.verdict.server.runtime.LoopContext;

/** The unreplicated state of one term of leadership. It is discarded when the term ends. */
record ShardLeader(
    LeaderLog log,
    TransactionManager transactions,
    KeyManager keys,
    ProducerManager producers,
    EpochPropagator propagator,
    EpochEvictor evictor,
    EpochLister epochLister,
    ProducerDirectory directory,
    CurrentTransactionFinder currentTransactions,
    LossAcknowledger losses,
    CutoverDeclarer cutovers,
    DeletionMarker deletions,
    DecisionReader decisions) {

  static ShardLeader startTerm(
      LoopContext context,
      Replica replica,
      ShardState state,
      ShardStore store,
      BrokerLinks brokers,
      DeferralMarker deferralMarker,
      CoordinatorConfig config,
      long logTimeMillis) {

    LeaderLog log =
        new LeaderLog(replica, context, config, state, logTimeMillis, store.memory.requests());
    KeyManager keys =
        new KeyManager(
            state, store, log, config, context.cluster().getMetadata(), context.memory());
    EpochPropagator propagator = new EpochPropagator(state, log, context.cluster(), context.loop());
    DecisionResponder responder =
        new DecisionResponder(state, store, brokers, deferralMarker, context.metrics());
    TransactionManager transactions =
        new TransactionManager(
            state, store, log, responder, config.maxPendingRequests(), keys, context);
    EpochEvictor evictor =
        new EpochEvictor(state, store, log, context.cluster(), context.loop(), config);
    return new ShardLeader(
        log,
        transactions,
        keys,
        new ProducerManager(
            state,
            store,
            log,
            propagator,
            evictor,
            new EpochAllocator(state, log, context.loop().getRandom()),
            brokers::sendMessage),
        propagator,
        evictor,
        new EpochLister(state, log),
        new ProducerDirectory(state, store, log, transactions),
        new CurrentTransactionFinder(state, store, log, transactions),
        new LossAcknowledger(state, log),
        new CutoverDeclarer(log, state, context.cluster().getMetadata()),
        new DeletionMarker(state, log, context),
        new DecisionReader(state, store, log, replica));
  }

  void onEntryApplied(long index) {
    log.onEntryApplied(index);
    propagator.advancePropagation();
  }

  void onTick() {
    log.onTick();
    transactions.onTick();
    propagator.advancePropagation();
    evictor.onTick();
    deletions.onTick();
  }
}

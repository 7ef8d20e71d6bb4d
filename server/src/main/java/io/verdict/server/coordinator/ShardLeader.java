package io.verdict.server.coordinator;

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
    ProducerDirectory directory,
    CurrentTransactionFinder currentTransactions,
    LossAcknowledger losses,
    DeletionMarker deletions,
    DecisionReader decisions) {

  static ShardLeader startTerm(
      LoopContext context,
      Replica replica,
      ShardState state,
      ShardStore store,
      BrokerLinks brokers,
      DeferralMarker deferralMarker,
      CoordinatorConfig config) {

    LeaderLog log = new LeaderLog(replica, context, config, state);
    KeyManager keys = new KeyManager(state, store, log, config, context.cluster().getMetadata());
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
            new EpochAllocator(
                state, log, context.cluster().getMetadata(), context.loop().getRandom()),
            config),
        propagator,
        evictor,
        new ProducerDirectory(state, store, log, transactions, config.maxPendingRequests()),
        new CurrentTransactionFinder(state, store, log, transactions, config.maxPendingRequests()),
        new LossAcknowledger(state, log, config.maxPendingRequests()),
        new DeletionMarker(state, log, context, config.maxPendingRequests()),
        new DecisionReader(state, store, log));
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

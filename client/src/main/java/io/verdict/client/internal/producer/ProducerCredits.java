package io.verdict.client.internal.producer;

import static io.verdict.protocol.net.NodeIdentity.NO_NODE;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.verdict.client.internal.routing.GatewayClient;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.GatewayMessage.CreditGrant;
import io.verdict.protocol.message.GatewayMessage.GatewayStatus;
import io.verdict.protocol.message.GatewayMessage.QuorumLease;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.protocol.net.Clock;
import io.verdict.protocol.timing.CreditTiming;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A producer's credit accounts: one per shard, one per event loop of a broker, and one for all of
 * its work. See journal/decisions/credits.md. Confined to the event loop, except for the public
 * methods.
 */
public final class ProducerCredits {
  /** The CPU time of a flush and of a record, as the bytes that take as long. */
  private static final int FIXED_COST_BYTES = 512;

  /** For a gateway of release 0.3.0, which has no pool. */
  private static final long DEFAULT_POOL_SHARE_BYTES = 1 << 20;

  // Multiples of the latency without load. Above 1, they let the throughput grow.
  private static final double PATH_CREDIT_FACTOR = 1.25;
  private static final double SURGE_CREDIT_FACTOR = 1.5;

  private static final int[] NO_NODE_IDS = {};

  /** What one flush has taken from one account. Only the total one's names the flush's brokers. */
  @SuppressWarnings("ArrayRecordComponent")
  record Charge(CreditAccount account, long costBytes, boolean isCommit, int[] nodeIds) {}

  /** What application threads know about the leader of a partition. */
  private record Leader(int nodeId, CreditAccount account) {}

  private final Clock clock;
  private final GatewayClient view;
  private final CreditAccount.Conditions conditions;
  private final CreditAccount total;
  private final DemandMonitor demand = new DemandMonitor();
  private final LatencyMonitor latency = new LatencyMonitor();
  private final DominantBrokerDetector dominance = new DominantBrokerDetector();
  private final List<CreditAccount> shards = new ArrayList<>();
  private final Long2ObjectHashMap<CreditAccount> brokersByLoop = new Long2ObjectHashMap<>();
  private final Int2IntHashMap loopCountsByNodeId = new Int2IntHashMap(0);

  /** The accounts that refuse calls, or did so recently. */
  private final List<CreditAccount> overloadedAccounts = new ArrayList<>();

  /** By partition, a copy for application threads, which exists during an overload. */
  private final Map<String, Leader[]> leadersByTopic = new ConcurrentHashMap<>();

  private volatile List<CreditAccount> overloadedBrokers = List.of();
  private volatile int dominantNodeId = NO_NODE;
  private boolean hasReducedCredit;
  private boolean hasLoadedShard;
  private long grantNanos;

  /** When the latest answered probe of the gateway was sent. */
  private long probeNanos = Long.MIN_VALUE;

  /** In bytes per nanosecond. */
  private double rateBeforeOverload;

  /** Of the latest surge or overload of the total account. */
  private long surgeStartNanos;

  ProducerCredits(Clock clock, GatewayClient view, int shardCount) {
    this.clock = clock;
    this.view = view;
    conditions =
        new CreditAccount.Conditions(
            new CreditTiming(view.getTiming().base()), DEFAULT_POOL_SHARE_BYTES);
    total = createAccount(CreditAccount.Scope.TOTAL);
    for (int shard = 0; shard < shardCount; shard++) {
      shards.add(createAccount(CreditAccount.Scope.DESTINATION));
    }
  }

  static long computeCostBytes(List<SerializedRecord> records) {
    long costBytes = FIXED_COST_BYTES;
    for (SerializedRecord record : records) {
      costBytes += FIXED_COST_BYTES + record.body().length;
    }
    return costBytes;
  }

  /** Returns whether an overload has left no credit for a call to {@code shard}. */
  public boolean isRefusing(int shard) {
    return total.isRefusing() || shards.get(shard).isRefusing();
  }

  public boolean hasOverloadedBroker() {
    return !overloadedBrokers.isEmpty();
  }

  public boolean isAnyBrokerRefusing() {
    return hasOverloadedBroker() && overloadedBrokers.stream().anyMatch(CreditAccount::isRefusing);
  }

  /** {@code selectPartition} maps the topic's partition count to a partition, or to a negative. */
  public boolean isPartitionRefusing(String topic, IntUnaryOperator selectPartition) {
    Leader leader = findLeader(topic, selectPartition);
    return leader != null && leader.account().isRefusing();
  }

  /** Returns whether an overload has a dominant broker. See {@link DominantBrokerDetector}. */
  public boolean hasDominantBroker() {
    return dominantNodeId != NO_NODE;
  }

  /** Returns false for an unknown topic, so that the event loop decides and makes it known. */
  public boolean mayNeedDominantBroker(String topic, IntUnaryOperator selectPartition) {
    Leader leader = findLeader(topic, selectPartition);
    Stream<Leader> candidates =
        leader != null
            ? Stream.of(leader)
            : Stream.ofNullable(leadersByTopic.get(topic)).flatMap(Arrays::stream);
    return candidates.anyMatch(candidate -> candidate.nodeId() == dominantNodeId);
  }

  private @Nullable Leader findLeader(String topic, IntUnaryOperator selectPartition) {
    Leader[] leaders = leadersByTopic.get(topic);
    int partition = leaders == null ? -1 : selectPartition.applyAsInt(leaders.length);
    return leaders != null && partition >= 0 && partition < leaders.length
        ? leaders[partition]
        : null;
  }

  /** Counts {@code records}, which are on their way to the event loop, in {@link #isRefusing}. */
  public void reserveCredit(int shard, List<SerializedRecord> records) {
    long costBytes = computeCostBytes(records);
    total.reserveCredit(costBytes);
    shards.get(shard).reserveCredit(costBytes);
  }

  /** Returns the work that arrives in {@code durationNanos} without a surge. */
  double estimateExpectedBytes(long durationNanos) {
    return demand.getExpectedRate(total.getThroughput()) * (double) durationNanos
        + conditions.poolShareBytes;
  }

  long getInFlightBytes() {
    return total.getInFlightBytes();
  }

  boolean isSurging() {
    return demand.isSurging(clock.getMonotonicNanos());
  }

  /**
   * Returns whether the credit of {@code account} will not grow with the demand. While commits take
   * much less than the credit time, the throughput and thus the credit multiply within a second.
   */
  boolean isSaturated(CreditAccount account) {
    CreditTiming timing = conditions.timing;
    double queuedNanos =
        Math.max((double) getQueuedNanos(), SURGE_CREDIT_FACTOR * estimatePathNanos());
    return account.isReduced()
        && (account.getGrantNanos() < timing.getRecoveryCreditNanos()
            || latency.getRecentNanos() > queuedNanos);
  }

  /** Returns whether only the initial limit of a surge holds calls back, and no queue does. */
  boolean isGrowing(CreditAccount account) {
    return isSurging() && account.isReduced() && !isSaturated(account) && !isThrottled();
  }

  /** Returns the group id of the record's partition, or -1 if that is not determined yet. */
  int findGroupId(SerializedRecord record) {
    TopicMetadata topic = view.getMetadata().getTopic(record.topic());
    if (topic == null) {
      return -1;
    }
    int partition = record.selectPartition(topic.groupIds().length);
    return partition >= 0 && partition < topic.groupIds().length ? topic.groupIds()[partition] : -1;
  }

  /** Returns whether {@code account} has stalled, and all other work did so with it. */
  boolean isPartOfGeneralStall(CreditAccount account) {
    // A saturated shard answers in batches, with shorter gaps.
    return account.hasStalledWith(total, conditions.timing.getStandingBacklogNanos());
  }

  CreditAccount getTotalAccount() {
    return total;
  }

  boolean isTotalOverloaded() {
    return total.isOverloaded();
  }

  CreditTiming getTiming() {
    return conditions.timing;
  }

  boolean hasTotalCredit() {
    return hasCredit(total) && !isThrottled();
  }

  /** Returns whether {@link #findShortage} can return null for some call. */
  boolean canAdmitAnyCall() {
    return hasTotalCredit() || findDominantNodeId(/* addedBytes= */ 0) != NO_NODE;
  }

  private boolean isThrottled() {
    return view.getQuota().isThrottled(clock.getMonotonicNanos());
  }

  /** A quota, or a load on the shards, affects calls for every broker. */
  private int findDominantNodeId(long addedBytes) {
    return isThrottled() || hasLoadedShard
        ? NO_NODE
        : dominance.findNodeId(total.getInFlightBytes() + addedBytes);
  }

  private boolean avoidsDominantBroker(List<SerializedRecord> records) {
    int nodeId = findDominantNodeId(computeCostBytes(records));
    return nodeId != NO_NODE && records.stream().noneMatch(record -> mayNeedBroker(record, nodeId));
  }

  private boolean mayNeedBroker(SerializedRecord record, int nodeId) {
    int groupId = findGroupId(record);
    if (groupId >= 0) {
      return getLeaderId(groupId) == nodeId;
    }
    TopicMetadata topic = view.getMetadata().getTopic(record.topic());
    return topic == null
        || Arrays.stream(topic.groupIds()).anyMatch(id -> getLeaderId(id) == nodeId);
  }

  private void publishLeaders(List<SerializedRecord> records) {
    for (SerializedRecord record : records) {
      TopicMetadata topic = view.getMetadata().getTopic(record.topic());
      if (topic != null && !leadersByTopic.containsKey(record.topic())) {
        leadersByTopic.put(
            record.topic(),
            Arrays.stream(topic.groupIds())
                .mapToObj(groupId -> new Leader(getLeaderId(groupId), getLeaderAccount(groupId)))
                .toArray(Leader[]::new));
      }
    }
  }

  /** Returns an account without credit that a call with {@code records} needs, or null. */
  @Nullable CreditAccount findShortage(int shard, List<SerializedRecord> records) {
    if (hasOverloadedBroker() || hasDominantBroker()) {
      publishLeaders(records);
    }
    CreditAccount shardAccount = shards.get(shard);
    CreditAccount shared =
        !hasTotalCredit() ? total : hasCredit(shardAccount) ? null : shardAccount;
    if (shared != null && !avoidsDominantBroker(records)) {
      return shared;
    }
    for (SerializedRecord record : records) {
      TopicMetadata topic = view.getMetadata().getTopic(record.topic());
      if (topic == null) {
        continue;
      }
      int[] groupIds = topic.groupIds();
      int partition = record.selectPartition(groupIds.length);
      boolean lacksCredit =
          partition == SerializedRecord.NONE
              ? Arrays.stream(groupIds).noneMatch(this::hasLeaderCredit)
              : partition < groupIds.length && !hasLeaderCredit(groupIds[partition]);
      if (lacksCredit) {
        return getLeaderAccount(groupIds[Math.max(partition, 0)]);
      }
    }
    return null;
  }

  /** Counts work that has reached the event loop. */
  void recordDemand(long costBytes) {
    updateAccount(total);
    demand.recordArrival(
        costBytes,
        total.getThroughput(),
        conditions.poolShareBytes,
        conditions.timing,
        clock.getMonotonicNanos());
  }

  /** Returns whether work has arrived for long enough that the throughput shows a capacity. */
  boolean hasSteadyDemand() {
    return demand.getDurationNanos() >= conditions.timing.getStandingBacklogNanos();
  }

  boolean hasLeaderCredit(int groupId) {
    return hasCredit(getLeaderAccount(groupId));
  }

  /**
   * Records that a call waits for {@code account}. A surge may be a mere fluctuation, so the calls
   * that it holds get the usual credit when it ends.
   */
  void markBacklog(CreditAccount account) {
    if (!isSurging()) {
      account.markBacklog(conditions.timing.getOverloadMemoryNanos());
    }
  }

  /** Records that a call got no credit from {@code account}. */
  void markOverloaded(CreditAccount account) {
    // A queue that no node has reported, or a load on most nodes, may affect all calls.
    boolean isReported = account.getGrantNanos() < conditions.timing.getRecoveryCreditNanos();
    boolean isGeneral = total.getGrantNanos() < conditions.timing.getMaxCreditNanos();
    if (account != total && (!isReported || isGeneral) && !account.isStalled()) {
      markOverloaded(total);
    }
    if (account == total && !total.isOverloaded()) {
      surgeStartNanos = clock.getMonotonicNanos();
      // A fault may have lowered the throughput, and with it this producer's share of the capacity.
      rateBeforeOverload = demand.getExpectedRate(0);
      total.raiseThroughput(rateBeforeOverload);
    }
    account.markOverloaded(conditions.timing.getOverloadMemoryNanos());
    if (!overloadedAccounts.contains(account)) {
      overloadedAccounts.add(account);
      updateOverloadedBrokers();
    }
  }

  void chargeFlush(TransactionState transaction, List<Write> writes, boolean isCommit) {
    transaction.progress.chargeNanos = clock.getMonotonicNanos();
    List<Charge> charges = transaction.progress.charges;
    long totalBytes = FIXED_COST_BYTES;
    long batchBytes = 0;
    for (Write write : writes) {
      long costBytes =
          requireNonNull(write.batch).length + (long) FIXED_COST_BYTES * write.recordIndexes.length;
      addCharge(
          charges, new Charge(getLeaderAccount(write.groupId), costBytes, isCommit, NO_NODE_IDS));
      totalBytes += costBytes;
      batchBytes += write.batch.length;
    }
    view.getQuota().chargeBytes(batchBytes, clock.getMonotonicNanos());
    addCharge(
        charges, new Charge(shards.get(transaction.id.shard()), totalBytes, isCommit, NO_NODE_IDS));
    int[] nodeIds =
        writes.stream().mapToInt(write -> getLeaderId(write.groupId)).distinct().toArray();
    addCharge(charges, new Charge(total, totalBytes, isCommit, nodeIds));
  }

  /** Returns the credit of all flushes of {@code transaction}. */
  void releaseCharges(TransactionState transaction, boolean isServed) {
    long nowNanos = clock.getMonotonicNanos();
    TransactionProgress progress = transaction.progress;
    if (isServed && progress.commitRequested && !progress.charges.isEmpty()) {
      recordLatency(nowNanos - progress.chargeNanos, nowNanos);
    }
    for (Charge charge : progress.charges) {
      charge.account().removeCharge(charge.costBytes(), charge.isCommit(), isServed, nowNanos);
      dominance.addFlush(charge.nodeIds(), -charge.costBytes());
    }
    progress.charges.clear();
  }

  private boolean hasReportedQueue() {
    return total.getGrantNanos() < conditions.timing.getRecoveryCreditNanos();
  }

  /** Returns the latency that shows a queue if the path is short. */
  private long getQueuedNanos() {
    return conditions.timing.getMinCreditNanos() * 2 / 3;
  }

  /**
   * A first load is a surge, so it yields no usual latency. If none of its commits was fast, and no
   * node reports a queue, the path is long.
   */
  private long estimatePathNanos() {
    return latency.hasUsualLatency()
            || latency.getLowestNanos() < getQueuedNanos()
            || hasReportedQueue()
        ? latency.getUnloadedNanos()
        : Math.min(latency.getRecentNanos(), conditions.timing.getMaxUnloadedNanos());
  }

  private void recordLatency(long latencyNanos, long nowNanos) {
    CreditTiming timing = conditions.timing;
    if (!demand.isSurging(nowNanos) && !total.isOverloaded()) {
      // A latency that already includes the nodes' queues needs no margin for them.
      long usualNanos = Math.min(latencyNanos, timing.getMaxUnloadedNanos());
      latency.recordUsualLatency(
          hasReportedQueue() ? (long) (usualNanos / PATH_CREDIT_FACTOR) : usualNanos, nowNanos);
    }
    latency.recordLatency(latencyNanos, nowNanos);
    conditions.pathCreditNanos = (long) (PATH_CREDIT_FACTOR * latency.getUnloadedNanos());
  }

  /** Shows application threads the credit that is left in the overloaded accounts. */
  void publishCredits(long waitingBytes) {
    if (overloadedAccounts.isEmpty()) {
      return;
    }
    for (CreditAccount account : overloadedAccounts) {
      updateAccount(account);
      countRefusals(
          account, account.publishCredit(account == total ? waitingBytes : 0, conditions.timing));
    }
    if (overloadedAccounts.removeIf(account -> !account.isOverloaded())) {
      updateOverloadedBrokers();
    }
    dominantNodeId =
        overloadedAccounts.isEmpty() ? NO_NODE : findDominantNodeId(/* addedBytes= */ 0);
  }

  /** The total account counts every refusal, or a destination's would hide a large overload. */
  void countRefusals(CreditAccount account, int refusalCount) {
    account.addRefusals(refusalCount);
    if (account != total) {
      total.addRefusals(refusalCount);
    }
  }

  boolean hasOverloadedAccount() {
    return !overloadedAccounts.isEmpty();
  }

  void applyMetadataChange() {
    leadersByTopic.clear();
  }

  void applyGrants(GatewayStatus status) {
    conditions.poolShareBytes =
        status.poolShareBytes() > 0 ? status.poolShareBytes() : DEFAULT_POOL_SHARE_BYTES;
    long elapsedNanos = clock.getMonotonicNanos() - grantNanos;
    grantNanos += elapsedNanos;
    if (status.requestNanos() > probeNanos) {
      probeNanos = status.requestNanos();
      conditions.roundTripNanos = grantNanos - probeNanos;
    }
    CreditTiming previousTiming = conditions.timing;
    conditions.timing = new CreditTiming(view.getTiming().base());
    if (status.grants().isEmpty()
        && !hasReducedCredit
        && conditions.timing.equals(previousTiming)) {
      return;
    }

    long maxNanos = conditions.timing.getMaxCreditNanos();
    brokersByLoop.values().forEach(account -> account.setGrantNanos(maxNanos));

    for (CreditGrant grant : status.grants()) {
      loopCountsByNodeId.put(grant.nodeId(), grant.loopCount());
      getLoopAccount(grant.nodeId(), grant.loopIndex())
          .setGrantNanos(MILLISECONDS.toNanos(grant.creditMillis()));
    }
    long[] grantedNanos = new long[shards.size()];
    Arrays.fill(grantedNanos, maxNanos);
    for (QuorumLease lease : status.shards()) {
      if (lease.creditMillis() > 0) {
        grantedNanos[lease.shard()] = MILLISECONDS.toNanos(lease.creditMillis());
      }
    }
    // A shard's new leader inherits the backlog before it has measured any load.
    double maxGrowth =
        1 + Math.min(1, (double) elapsedNanos / conditions.timing.getStandingBacklogNanos());
    hasReducedCredit = !status.grants().isEmpty();
    for (int shard = 0; shard < grantedNanos.length; shard++) {
      CreditAccount account = shards.get(shard);
      account.setGrantNanos(
          Math.min(grantedNanos[shard], (long) (account.getGrantNanos() * maxGrowth)));
      account.setShardGrantNanos(account.getGrantNanos());
      hasReducedCredit |= account.getGrantNanos() < maxNanos;
    }
    long shardGrantNanos = findMedianGrantNanos(shards);
    hasLoadedShard = shardGrantNanos < conditions.timing.getRecoveryCreditNanos();
    total.setShardGrantNanos(shardGrantNanos);
    total.setGrantNanos(Math.min(shardGrantNanos, findMedianGrantNanos(brokersByLoop.values())));
  }

  /** Returns the lowest credit time that limits more than half of this producer's throughput. */
  private long findMedianGrantNanos(Collection<CreditAccount> accounts) {
    List<CreditAccount> sorted = new ArrayList<>(accounts);
    sorted.forEach(this::updateAccount);
    sorted.sort(Comparator.comparingLong(CreditAccount::getGrantNanos));
    double remainder = sorted.stream().mapToDouble(CreditAccount::getWeight).sum() / 2;
    for (CreditAccount account : sorted) {
      remainder -= account.getWeight();
      if (remainder < 0) {
        return account.getGrantNanos();
      }
    }
    return conditions.timing.getMaxCreditNanos();
  }

  private void addCharge(List<Charge> charges, Charge charge) {
    charge.account().addCharge(charge.costBytes(), charge.isCommit(), clock.getMonotonicNanos());
    dominance.addFlush(charge.nodeIds(), charge.costBytes());
    charges.add(charge);
  }

  private boolean hasCredit(CreditAccount account) {
    updateAccount(account);
    return account.hasCredit();
  }

  private void updateAccount(CreditAccount account) {
    long nowNanos = clock.getMonotonicNanos();
    conditions.isSurging = demand.isSurging(nowNanos);
    conditions.isOverloaded = total.isOverloaded();
    conditions.usualFraction =
        conditions.isOverloaded && total.getThroughput() > rateBeforeOverload
            ? rateBeforeOverload / total.getThroughput()
            : 1;
    conditions.maxTotalCreditNanos =
        conditions.isSurging || conditions.isOverloaded
            ? updateSurgeCreditNanos(nowNanos)
            : Long.MAX_VALUE;
    conditions.isAtOnset =
        (conditions.isSurging || conditions.isOverloaded)
            && nowNanos - surgeStartNanos < conditions.timing.getSurgeGrowthNanos();
    account.updateLimit(conditions, nowNanos);
  }

  /**
   * A reduced grant takes half a second to arrive, so a surge starts with the credit time of a
   * saturated cluster. That limit then rises, in case the latency has another cause.
   */
  private long updateSurgeCreditNanos(long nowNanos) {
    CreditTiming timing = conditions.timing;
    // Even directly after another surge, or a chance one would raise the limit of a real one.
    if (conditions.maxTotalCreditNanos == Long.MAX_VALUE) {
      surgeStartNanos = nowNanos;
    }
    double initialNanos =
        Math.max((double) timing.getMinCreditNanos(), SURGE_CREDIT_FACTOR * estimatePathNanos());
    double growth = (double) (nowNanos - surgeStartNanos) / timing.getSurgeGrowthNanos();
    return (long) (initialNanos * (1 + growth * growth));
  }

  private void updateOverloadedBrokers() {
    overloadedBrokers =
        overloadedAccounts.stream()
            .filter(account -> account != total && !shards.contains(account))
            .toList();
    if (overloadedAccounts.isEmpty()) {
      leadersByTopic.clear();
    }
  }

  private int getLeaderId(int groupId) {
    return requireNonNull(view.getMetadata().getPartition(groupId)).leaderId();
  }

  /** Partitions without a leader share accounts. */
  private CreditAccount getLeaderAccount(int groupId) {
    int leaderId = getLeaderId(groupId);
    int loopCount = loopCountsByNodeId.getOrDefault(leaderId, view.getLoopCount());
    return getLoopAccount(leaderId, GroupIds.getLoopIndex(groupId, loopCount));
  }

  private CreditAccount getLoopAccount(int nodeId, int loopIndex) {
    long key = CreditGrant.computeLoopKey(nodeId, loopIndex);
    CreditAccount account = brokersByLoop.get(key);
    if (account == null) {
      account = createAccount(CreditAccount.Scope.DESTINATION);
      brokersByLoop.put(key, account);
    }
    return account;
  }

  private CreditAccount createAccount(CreditAccount.Scope scope) {
    return new CreditAccount(
        scope, conditions.timing.getMaxCreditNanos(), clock.getMonotonicNanos());
  }
}

package io.verdict.server.coordinator.key;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.CoordinatorMessage.CommitWithDeadline;
import io.verdict.protocol.message.CoordinatorMessage.KeyStatus;
import io.verdict.protocol.message.CoordinatorMessage.QueryDatedKey;
import io.verdict.protocol.message.CoordinatorMessage.TransactionStatus;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.RaftMessage;
import io.verdict.protocol.transaction.KeyAge;
import io.verdict.protocol.transaction.KeyState;
import io.verdict.protocol.transaction.Shards;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.CoordinatorConfig;
import io.verdict.server.coordinator.CoordinatorFixture;
import io.verdict.server.coordinator.SimulatedControllers;
import io.verdict.server.coordinator.SimulatedControllers.ControllerHost;
import io.verdict.server.coordinator.state.KeyRateMeter;
import io.verdict.server.wal.StorageConfig;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Permanent keys, and changes of the retention. */
class KeyRetentionTest extends CoordinatorFixture {
  private final long[] nextSequences = new long[SHARD_COUNT];

  @Test
  void keysAndKeyHandlesArePermanentByDefault() {
    startCluster(StorageConfig.TINY, PERMANENT_CONFIG);
    commitKey(KEY);
    simulator.runFor(Duration.ofMinutes(3));

    assertThat(lookupKey(KEY).state()).isEqualTo(KeyState.COMMITTED);
    KeyStatus status = cluster.runCall(client, caller -> caller.resolveKey("unused", 0));
    assertThat(status.state()).isEqualTo(KeyState.CLOSED);
    assertThat(status.retentionMillis()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void resolvedKeyKeepsItsCommitTimePermanently() {
    commitKey(KEY);
    long commitTimeSeconds = lookupKey(KEY).commitTimeSeconds();
    assertThat(commitTimeSeconds).isPositive();

    cluster.runCall(client, caller -> caller.resolveKey(KEY, producer.logTimesMillis()[KEY_SHARD]));
    simulator.runFor(Duration.ofSeconds(100));

    assertThat(lookupKey(KEY).commitTimeSeconds()).isEqualTo(commitTimeSeconds);
  }

  @Test
  void laterRetentionFreesFullDisksAndKeepsRecentKeys() {
    startCluster(StorageConfig.TINY, PERMANENT_CONFIG);
    int oldKeyCount = 8_000;
    IntStream.range(0, oldKeyCount).forEach(number -> commitKey("old-" + number));
    simulator.runFor(Duration.ofSeconds(100));
    commitKey(KEY);
    ControllerHost rebuilt = cluster.waitForLeader(KEY_SHARD);
    rebuilt.process.kill();
    rebuilt.eraseData();
    rebuilt.startNode();
    simulator.runFor(Duration.ofSeconds(10));
    assertThat(cluster.hosts).allMatch(host -> host.stores.getEntryCount() > oldKeyCount);

    cluster.hosts.forEach(
        host -> host.disk.limitUsableBytes(StorageConfig.TINY.reserveBytes() / 2));
    cluster.setConfig(CONFIG);
    cluster.restartAllAfterPowerLoss();
    simulator.runFor(Duration.ofSeconds(20));

    assertThat(cluster.hosts).allMatch(host -> host.stores.getEntryCount() < oldKeyCount / 4);
    assertThat(lookupKey("old-0").state()).isEqualTo(KeyState.NOT_FOUND);
    assertThat(lookupKey(KEY).state()).isEqualTo(KeyState.COMMITTED);
    simulator.runFor(Duration.ofSeconds(60));
    assertThat(lookupKey(KEY).state()).isEqualTo(KeyState.NOT_FOUND);
  }

  @Test
  void keysExpireOnAFollowerWhoseDiskAloneIsFull() {
    int keyCount = 1_000;
    IntStream.range(0, keyCount).forEach(number -> commitKey("old-" + number));
    simulator.runFor(Duration.ofSeconds(10));
    ControllerHost full = cluster.hosts.get(2);
    assertThat(full.stores.getEntryCount()).isGreaterThan(keyCount);

    full.disk.limitUsableBytes(StorageConfig.TINY.reserveBytes() / 2);
    simulator.runFor(Duration.ofSeconds(90));

    assertThat(full.stores.getEntryCount()).isLessThan(keyCount / 4);
  }

  @Test
  void loweredRetentionDropsAGenerationByItsNewestKey() {
    cluster.setConfig(
        new CoordinatorConfig(
            Duration.ofDays(30), RESOLVE_WINDOW, IDLE_TIMEOUT, 1_000, 200_000, 16 << 10));
    cluster.restartAllAfterPowerLoss();
    commitKey("old");
    simulator.runFor(Duration.ofSeconds(50));
    commitKey(KEY);
    simulator.runFor(Duration.ofSeconds(30));

    cluster.setConfig(CONFIG);
    cluster.restartAllAfterPowerLoss();
    simulator.runFor(Duration.ofSeconds(20));
    assertThat(lookupKey(KEY).state()).isEqualTo(KeyState.COMMITTED);

    simulator.runFor(Duration.ofSeconds(45));
    assertThat(lookupKey(KEY).state()).isEqualTo(KeyState.NOT_FOUND);
  }

  @Test
  void horizonOfAnEarlierRetentionStaysAtItsDate() {
    commitKey(KEY);
    simulator.runFor(Duration.ofSeconds(100));
    commitKey("recent");
    cluster.setConfig(PERMANENT_CONFIG);
    cluster.restartAllAfterPowerLoss();
    simulator.runFor(Duration.ofMinutes(5));

    assertThat(lookupKey("recent").state()).isEqualTo(KeyState.COMMITTED);
    assertThat(lookupKey(KEY).retentionMillis()).isBetween(325_000L, 340_000L);
    assertThat(resolveDatedKey(KEY, 400_000).error()).isEqualTo(ErrorCode.EXPIRED);
    assertThat(resolveDatedKey("unused", 320_000).state()).isEqualTo(KeyState.CLOSED);
  }

  @Test
  void commitThatIsDelayedUntilItsKeyHasExpiredIsRefused() {
    commitKey(KEY);
    TransactionId retry = createId(KEY_SHARD, 1);
    KeyAge age = new KeyAge(0, producer.logTimesMillis()[KEY_SHARD]);
    simulator.runFor(Duration.ofSeconds(100));

    List<TransactionStatus> responses =
        exchangeMessages(
            KEY_SHARD,
            TransactionStatus.class,
            new CommitWithDeadline(createCommit(retry, KEY), age, Long.MAX_VALUE));

    assertThat(responses.get(0).error()).isEqualTo(ErrorCode.EXPIRED);
    assertThat(getStatus(retry).decision().isCommitted()).isFalse();
    assertThat(lookupKey(KEY).state()).isEqualTo(KeyState.NOT_FOUND);
  }

  /** The store drops keys before the commit index of the entry with their horizon is durable. */
  @Test
  void leaderThatInheritsTheKeyHorizonRefusesAnExpiredKey() {
    startCluster(StorageConfig.TINY, PERMANENT_CONFIG);
    int oldKeyCount = 8_000;
    commitKey(KEY);
    IntStream.range(0, oldKeyCount).forEach(number -> commitKey("old-" + number));
    simulator.runFor(Duration.ofSeconds(100));
    TransactionId retry = createId(KEY_SHARD, nextSequences[KEY_SHARD]);
    KeyAge age = new KeyAge(0, producer.logTimesMillis()[KEY_SHARD]);
    Message request = new CommitWithDeadline(createCommit(retry, KEY), age, Long.MAX_VALUE);

    cluster.setConfig(CONFIG);
    cluster.restartAllAfterPowerLoss();
    simulator.runUntil(
        () ->
            cluster.hosts.stream().allMatch(host -> host.stores.getEntryCount() < oldKeyCount / 4),
        SimulatedControllers.TIMEOUT);
    cluster.setConfig(PERMANENT_CONFIG);
    cluster.restartAllAfterPowerLoss();
    // The store then answers before the term's first entry commits.
    simulator
        .getNetwork()
        .setInterceptor(
            (source, target, message) -> message instanceof RaftMessage ? 30_000_000 : 0);
    client.received().clear();
    for (int attemptIndex = 0; attemptIndex < 500; attemptIndex++) {
      cluster.hosts.forEach(host -> cluster.sendMessages(client, host, KEY_SHARD, request));
      simulator.runFor(Duration.ofMillis(10));
    }

    assertThat(getStatus(retry).decision().isCommitted()).isFalse();
    assertThat(client.getReceived(TransactionStatus.class))
        .anyMatch(status -> status.error() == ErrorCode.EXPIRED);
  }

  @Test
  void daysLeftFollowTheKeyRate() {
    KeyRateMeter meter = new KeyRateMeter(0);
    for (long second = 1; second <= 5 * 86_400; second++) {
      if (second > 2 * 86_400) {
        meter.countKeys(1);
      }
      meter.advanceTime(second * 1_000);
    }
    assertThat(meter.getKeysPerDay()).isEqualTo(86_400);

    double keysPerDay = 40_000 * meter.getKeysPerDay();
    long terabyte = 1_000_000_000_000L;
    KeyStoreUsage usage = KeyStoreUsage.estimateUsage(0, keysPerDay, PERMANENT_CONFIG);
    assertThat(usage.computeDaysLeft(terabyte)).isCloseTo(5.8, withinPercentage(1));
    assertThat(usage.computeDaysLeft(0)).isZero();
    assertThat(KeyStoreUsage.estimateUsage(0, 0, PERMANENT_CONFIG).computeDaysLeft(1)).isInfinite();
    assertThat(KeyStoreUsage.estimateUsage(0, keysPerDay, CONFIG).computeDaysLeft(terabyte))
        .isInfinite();
  }

  private void commitKey(String key) {
    int shard = Shards.getKeyShard(key, SHARD_COUNT);
    assertThat(commitTransaction(createId(shard, nextSequences[shard]++), key).isCommitted())
        .isTrue();
  }

  private KeyStatus lookupKey(String key) {
    return cluster.runCall(client, caller -> caller.lookupKey(key));
  }

  private KeyStatus resolveDatedKey(String key, long ageMillis) {
    return exchangeMessages(
            Shards.getKeyShard(key, SHARD_COUNT),
            KeyStatus.class,
            new QueryDatedKey(1, key, ageMillis, true))
        .get(0);
  }
}

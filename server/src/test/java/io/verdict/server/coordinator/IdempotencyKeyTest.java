package io.verdict.server.coordinator;

import static io.verdict.server.coordinator.Decisions.assertAborted;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.CoordinatorMessage.CloseProducer;
import io.verdict.protocol.message.CoordinatorMessage.KeyStatus;
import io.verdict.protocol.message.CoordinatorMessage.LookupKey;
import io.verdict.protocol.message.CoordinatorMessage.ResolveKey;
import io.verdict.protocol.message.CoordinatorMessage.TransactionStatus;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.KeyState;
import io.verdict.protocol.transaction.Shards;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.SimulatedControllers.ClientHost;
import io.verdict.server.coordinator.SimulatedControllers.ControllerHost;
import io.verdict.server.wal.StorageConfig;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IdempotencyKeyTest extends CoordinatorFixture {
  /** Exceeds the key lifetime by a generation, the drift margin and a log time interval. */
  private static final Duration EXPIRY_DELAY = Duration.ofSeconds(85);

  @Test
  void secondAttemptLearnsTheWinnerAlsoAfterARestart() {
    TransactionId winner = createId(KEY_SHARD, 0);
    assertThat(lookupKey().state()).isEqualTo(KeyState.NOT_FOUND);
    long logIndex = commitTransaction(winner, KEY).logIndex();
    cluster.restartAllAfterPowerLoss();

    Decision duplicate = commitTransaction(createId(openProducer("checkout-2"), KEY_SHARD, 0), KEY);

    assertThat(assertAborted(duplicate).reason()).isEqualTo(AbortReason.DUPLICATE_KEY);
    assertThat(assertAborted(duplicate).keyWinner()).isEqualTo(winner);
    assertThat(lookupKey().logIndex()).isEqualTo(logIndex);
  }

  @Test
  void attemptsThatAreReadTogetherCommitOnce() {
    List<TransactionStatus> responses =
        exchangeMessages(
            KEY_SHARD,
            TransactionStatus.class,
            createCommit(createId(KEY_SHARD, 0), KEY),
            createCommit(createId(KEY_SHARD, 1), KEY),
            new ResolveKey(1, KEY, ResolveKey.NO_HANDLE));

    assertThat(responses)
        .extracting(status -> status.decision().withLogIndex(1))
        .containsExactly(
            new Decision.Commit(1),
            new Decision.Abort(AbortReason.DUPLICATE_KEY, createId(KEY_SHARD, 0), 1));
    assertThat(client.getReceived(KeyStatus.class))
        .extracting(KeyStatus::winner)
        .containsExactly(createId(KEY_SHARD, 0));
  }

  @Test
  void uncommittedKeyIsNotRevealed() {
    ControllerHost leader = cluster.waitForLeader(KEY_SHARD);
    cluster.hosts.forEach(
        host -> host.disk.stallFor(host.equals(leader) ? Duration.ZERO : Duration.ofMillis(600)));

    cluster.sendMessages(
        client,
        leader,
        KEY_SHARD,
        createCommit(createId(KEY_SHARD, 0), KEY),
        new LookupKey(1, KEY),
        new ResolveKey(2, KEY, ResolveKey.NO_HANDLE));
    simulator.runFor(Duration.ofMillis(550));
    assertThat(client.getReceived(KeyStatus.class)).isEmpty();

    simulator.runFor(Duration.ofSeconds(1));
    assertThat(client.getReceived(KeyStatus.class))
        .hasSize(2)
        .allMatch(status -> status.state() == KeyState.COMMITTED && status.logIndex() > 0);
  }

  @Test
  void raceDelayedCommitWinsIfTheRetryOnlyAbortedItsAttempt() {
    ClientHost first = startDelayedCommit();

    resolveTransaction(createId(openProducer("checkout-2"), KEY_SHARD, 0));
    assertThat(lookupKey().state()).isEqualTo(KeyState.NOT_FOUND);

    assertThat(waitForDecision(first).isCommitted()).isTrue();
    assertThat(resolveKey(0).winner()).isEqualTo(createId(KEY_SHARD, 0));
  }

  @Test
  void raceDelayedCommitLosesIfTheRetryClosedTheKey() {
    ClientHost first = startDelayedCommit();

    assertThat(resolveKey(0).state()).isEqualTo(KeyState.CLOSED);

    assertThat(assertAborted(waitForDecision(first)).reason()).isEqualTo(AbortReason.KEY_CLOSED);
  }

  @Test
  void commitThatIsFencedDuringItsKeyReadLeavesTheKeyUnused() {
    String key =
        IntStream.range(0, 100)
            .mapToObj(number -> "order-" + number)
            .filter(candidate -> Shards.getKeyShard(candidate, SHARD_COUNT) == HOME_SHARD)
            .findFirst()
            .orElseThrow();
    // An expired key still matches the filter, so its commit needs a read.
    commitTransaction(createId(openProducer("checkout-3"), HOME_SHARD, 0), key);
    simulator.runFor(KEY_RETENTION.plus(RESOLVE_WINDOW).multipliedBy(2));
    TransactionId rival = createId(openProducer("checkout-2"), HOME_SHARD, 0);

    exchangeMessages(
        HOME_SHARD,
        TransactionStatus.class,
        createCommit(createId(HOME_SHARD, 0), key),
        createCommit(rival, key),
        new CloseProducer(producer.producerId(), producer.epoch()));

    assertThat(assertAborted(getStatus(createId(HOME_SHARD, 0)).decision()).reason())
        .isEqualTo(AbortReason.FENCED);
    assertThat(getStatus(rival).decision().isCommitted()).isTrue();
  }

  @Test
  void keyIsKeptForRetentionPlusWindowWhateverTheWallClockSays() {
    commitTransaction(createId(KEY_SHARD, 0), KEY);
    cluster.hosts.forEach(host -> host.process.stepWallClock(Duration.ofDays(400)));

    simulator.runFor(KEY_RETENTION.plus(RESOLVE_WINDOW));
    assertThat(lookupKey().state()).isEqualTo(KeyState.COMMITTED);

    simulator.runFor(Duration.ofSeconds(25));
    assertThat(lookupKey().state()).isEqualTo(KeyState.NOT_FOUND);
    assertThat(commitTransaction(createId(KEY_SHARD, 1), KEY).isCommitted()).isTrue();
    assertThat(getStatus(createId(KEY_SHARD, 0)).decision().isCommitted()).isTrue();
  }

  @Test
  void handleOfAnExpiredCommitIsNeverAborted() {
    long handleTimeMillis = producer.logTimesMillis()[KEY_SHARD];
    commitTransaction(createId(KEY_SHARD, 0), KEY);
    simulator.runFor(EXPIRY_DELAY);
    assertThat(resolveKey(handleTimeMillis).error()).isEqualTo(ErrorCode.EXPIRED);

    assertThat(resolveKey(ResolveKey.NO_HANDLE).state()).isEqualTo(KeyState.CLOSED);

    assertThat(resolveKey(handleTimeMillis).error()).isEqualTo(ErrorCode.EXPIRED);
  }

  @Test
  void committedAnswerOfAHandleIsPermanent() {
    long handleTimeMillis = producer.logTimesMillis()[KEY_SHARD];
    commitTransaction(createId(KEY_SHARD, 0), KEY);
    assertThat(resolveKey(handleTimeMillis).state()).isEqualTo(KeyState.COMMITTED);

    simulator.runFor(EXPIRY_DELAY);
    cluster.restartAllAfterPowerLoss();

    assertThat(resolveKey(handleTimeMillis).winner()).isEqualTo(createId(KEY_SHARD, 0));
  }

  @Test
  void closedAnswerOfAHandleIsPermanent() {
    simulator.runFor(EXPIRY_DELAY);
    long handleTimeMillis = getStatus(createId(KEY_SHARD, 0)).logTimeMillis();
    simulator.runFor(RESOLVE_WINDOW.minusSeconds(3));
    assertThat(resolveKey(handleTimeMillis).state()).isEqualTo(KeyState.CLOSED);

    simulator.runFor(EXPIRY_DELAY);

    assertThat(resolveKey(handleTimeMillis).state()).isEqualTo(KeyState.CLOSED);
    assertThat(assertAborted(commitTransaction(createId(KEY_SHARD, 0), KEY)).reason())
        .isEqualTo(AbortReason.KEY_CLOSED);
  }

  @Test
  void absenceDoesNotClaimARetentionThatWasRaisedAfterTheKeyExpired() {
    commitTransaction(createId(KEY_SHARD, 0), KEY);
    simulator.runFor(EXPIRY_DELAY);
    cluster.setConfig(PERMANENT_CONFIG);
    cluster.restartAllAfterPowerLoss();

    KeyStatus status = lookupKey();

    assertThat(status.state()).isEqualTo(KeyState.NOT_FOUND);
    assertThat(status.retentionMillis())
        .isBetween(KEY_RETENTION.toMillis(), EXPIRY_DELAY.toMillis());
  }

  @Test
  void keysExpireOnFullDisksSoThatSpaceReturns() {
    commitTransaction(createId(KEY_SHARD, 0), KEY);
    cluster.hosts.forEach(
        host -> host.disk.limitUsableBytes(StorageConfig.TINY.reserveBytes() / 2));
    simulator.runFor(KEY_RETENTION.plus(RESOLVE_WINDOW));
    assertThat(lookupKey().state()).isEqualTo(KeyState.COMMITTED);

    simulator.runFor(Duration.ofSeconds(25));

    assertThat(lookupKey().state()).isEqualTo(KeyState.NOT_FOUND);
  }

  @Test
  void handleFromRolledBackEntriesClosesNothing() {
    assertThat(resolveKey(Long.MAX_VALUE).error()).isEqualTo(ErrorCode.UNKNOWN_PRODUCER);
    assertThat(lookupKey().state()).isEqualTo(KeyState.NOT_FOUND);
  }

  private ClientHost startDelayedCommit() {
    ClientHost sender = cluster.startClient();
    delayCommits(sender, Duration.ofSeconds(2));
    cluster.sendMessages(
        sender,
        cluster.waitForLeader(KEY_SHARD),
        KEY_SHARD,
        createCommit(createId(KEY_SHARD, 0), KEY));
    simulator.runFor(Duration.ofMillis(100));
    return sender;
  }

  private Decision waitForDecision(ClientHost sender) {
    simulator.runUntil(
        () -> !sender.getReceived(TransactionStatus.class).isEmpty(), SimulatedControllers.TIMEOUT);
    return sender.getReceived(TransactionStatus.class).get(0).decision();
  }

  private KeyStatus lookupKey() {
    return cluster.runCall(client, caller -> caller.lookupKey(KEY));
  }

  private KeyStatus resolveKey(long handleLogTimeMillis) {
    return cluster.runCall(client, caller -> caller.resolveKey(KEY, handleLogTimeMillis));
  }
}

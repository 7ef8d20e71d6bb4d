package io.verdict.server.coordinator.decision;

import static io.verdict.server.coordinator.Decisions.assertAborted;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.message.CoordinatorMessage.GetTransactionStatus;
import io.verdict.protocol.message.CoordinatorMessage.KeyStatus;
import io.verdict.protocol.message.CoordinatorMessage.LookupKey;
import io.verdict.protocol.message.CoordinatorMessage.ResolveKey;
import io.verdict.protocol.message.CoordinatorMessage.TransactionStatus;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.KeyState;
import io.verdict.protocol.transaction.Shards;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.CoordinatorFixture;
import io.verdict.server.wal.StorageConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Requests that reach a shard behind a backlog of keyed commits. */
class CommitBacklogTest extends CoordinatorFixture {
  private static final int BACKLOG_COUNT = 100_000;
  private static final int MAX_PRECEDING_COUNT = 50_000;

  private final List<String> keys =
      IntStream.iterate(0, index -> index + 1)
          .mapToObj(index -> "order-" + index)
          .filter(key -> Shards.getKeyShard(key, SHARD_COUNT) == 0)
          .limit(BACKLOG_COUNT)
          .toList();

  @Override
  @BeforeEach
  public void startCluster() {
    startCluster(StorageConfig.DEFAULT, CONFIG);
  }

  @Test
  void keyResolutionAndLookupOvertakeQueuedCommits() {
    int lastIndex = BACKLOG_COUNT - 1;

    List<Message> responses =
        sendBehindBacklog(
            new ResolveKey(1, keys.get(lastIndex), ResolveKey.NO_HANDLE),
            new LookupKey(2, keys.get(lastIndex - 1)));

    assertAnsweredEarly(
        responses,
        response -> response instanceof KeyStatus status && status.state() == KeyState.CLOSED);
    assertAnsweredEarly(
        responses, response -> response instanceof KeyStatus status && status.requestId() == 2);
    assertThat(assertAborted(getStatus(createId(0, lastIndex)).decision()).reason())
        .isEqualTo(AbortReason.KEY_CLOSED);
    assertThat(countCommitted(responses)).isEqualTo(BACKLOG_COUNT - 1);
  }

  @Test
  void resolutionAndStatusDoNotWaitForTheirQueuedCommit() {
    TransactionId resolvedId = createId(0, BACKLOG_COUNT - 1);
    TransactionId inspectedId = createId(0, BACKLOG_COUNT - 2);

    List<Message> responses =
        sendBehindBacklog(
            createAbort(resolvedId, AbortReason.RESOLVED), new GetTransactionStatus(inspectedId));

    for (TransactionId id : List.of(resolvedId, inspectedId)) {
      assertAnsweredEarly(
          responses,
          response ->
              response instanceof TransactionStatus status && status.transactionId().equals(id));
    }
    assertThat(assertAborted(getStatus(resolvedId).decision()).reason())
        .isEqualTo(AbortReason.RESOLVED);
    assertThat(countCommitted(responses)).isEqualTo(BACKLOG_COUNT - 1);
  }

  private List<Message> sendBehindBacklog(Message... requests) {
    List<Message> messages = new ArrayList<>();
    for (int index = 0; index < BACKLOG_COUNT; index++) {
      messages.add(createCommit(createId(0, index), keys.get(index)));
    }
    messages.addAll(List.of(requests));
    return exchangeMessages(0, Message.class, messages.toArray(Message[]::new));
  }

  private static void assertAnsweredEarly(List<Message> responses, Predicate<Message> isAnswer) {
    assertThat(responses.stream().takeWhile(isAnswer.negate()).count())
        .isLessThan(MAX_PRECEDING_COUNT);
  }

  private static long countCommitted(List<Message> responses) {
    return responses.stream()
        .filter(
            response ->
                response instanceof TransactionStatus status
                    && status.decision() != null
                    && status.decision().isCommitted())
        .count();
  }
}

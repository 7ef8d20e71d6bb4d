package io.verdict.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.Committed;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.transaction.TransactionHandle;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What {@code txn latest} reports for a transactional id with one committed transaction. */
class LatestTransactionTest {
  private static final String TRANSACTIONAL_ID = "checkout";

  private final Scenario scenario = Scenario.startCluster(3, 3, 1);
  private final OutcomeClients clients = new OutcomeClients(scenario);
  private TransactionHandle handle;

  @BeforeEach
  void commitTransaction() {
    clients.createTopic();
    VerdictProducer<String, String> producer = clients.openProducer(TRANSACTIONAL_ID);
    Transaction transaction = clients.flushTransaction(producer);
    assertThat(clients.waitFor(producer.commitTransactionAsync(transaction)))
        .isInstanceOf(Committed.class);
    handle = transaction.getHandle();
  }

  @Test
  void findsTheCommit() {
    assertFindsTheCommit();
  }

  @Test
  void findsNothingForAnUnusedId() {
    assertThat(clients.waitFor(clients.admin.findLatestTransactionAsync("unused"))).isEmpty();
  }

  @Test
  void doesNotDenyTheCommitAfterARestartOfItsProducer() {
    clients.openProducer(TRANSACTIONAL_ID);

    clients.assertError(
        clients.admin.findLatestTransactionAsync(TRANSACTIONAL_ID), ErrorCode.EXPIRED);
  }

  @Test
  @ExpectedToFail(
      value = "txn-latest-limits: any partition could have a later, open transaction",
      withExceptions = CompletionException.class)
  void findsTheCommitWhileAPartitionHasNoQuorum() {
    scenario.cluster.brokers.subList(0, 2).forEach(SimulatedNode::killProcess);
    scenario.runFor(ofSeconds(10));

    assertFindsTheCommit();
  }

  private void assertFindsTheCommit() {
    assertThat(clients.waitFor(clients.admin.findLatestTransactionAsync(TRANSACTIONAL_ID)))
        .contains(handle);
  }
}

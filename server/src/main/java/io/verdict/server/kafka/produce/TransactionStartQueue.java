package io.verdict.server.kafka.produce;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.CoordinatorMessage.TransactionRegistration;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.kafka.connection.KafkaLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Repeats the registrations that state a transaction's start until their shard has a quorum. The
 * client cannot prove that start on another connection, where its abort would then be fatal.
 *
 * <p>A late registration is harmless: it names its transaction, and starts no timeout.
 */
final class TransactionStartQueue {
  private static final int MAX_REGISTRATION_COUNT = 10_000;

  private final KafkaLoop loop;

  /** A retry is scheduled whenever this is not empty. */
  private final Map<TransactionId, TransactionRegistration> failedRegistrations =
      new LinkedHashMap<>();

  TransactionStartQueue(KafkaLoop loop) {
    this.loop = loop;
  }

  void registerStart(TransactionRegistration registration) {
    loop.shards.registerTransaction(registration, error -> handleResult(registration, error));
  }

  void handleResult(TransactionRegistration registration, ErrorCode error) {
    if (error != ErrorCode.NO_QUORUM || failedRegistrations.size() >= MAX_REGISTRATION_COUNT) {
      return;
    }
    if (failedRegistrations.isEmpty()) {
      loop.getEventLoop()
          .schedule(
              loop.getContext().cluster().getTiming().getDurableResponseNanos(),
              this::retryRegistrations);
    }
    failedRegistrations.put(registration.transactionId(), registration);
  }

  private void retryRegistrations() {
    List<TransactionRegistration> registrations = List.copyOf(failedRegistrations.values());
    failedRegistrations.clear();
    registrations.forEach(this::registerStart);
  }
}

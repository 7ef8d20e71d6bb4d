package io.verdict.spring;

import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.aopalliance.intercept.MethodInterceptor;
import org.apache.kafka.clients.producer.Producer;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.kafka.support.KafkaUtils;

/**
 * Stops a transactional container that the starter could not configure, before it commits an offset
 * beyond a failed record. Such a container is no bean and publishes no events, so only its requests
 * for a producer reveal it: it begins a transaction, or commits a recovered offset, although the
 * previous one has neither committed nor reached {@link ExternalFailures#handleFailure}.
 */
final class RollbackGuard {
  private static final Set<String> LISTENER_TRANSACTION_METHODS =
      Set.of("invokeInTransaction", "invokeBatchListenerInTx");

  private static final Set<String> RECOVERY_METHODS =
      Set.of("recordAfterRollback", "batchRollback");
  private static final ThreadLocal<State> STATE = ThreadLocal.withInitial(() -> State.SETTLED);

  /**
   * Is static because no context knows a producer factory that is no bean. It is never reset,
   * because a container that is no bean outlives its context.
   */
  private static volatile boolean isEnabled;

  private enum State {
    /** {@link ListenerConfigurer} has checked the thread's container. */
    EXEMPT,
    SETTLED,
    UNSETTLED
  }

  /** The container retries after any exception, and stops only for an {@link Error}. */
  static final class UnhandledRollbackError extends Error {
    private static final long serialVersionUID = 1;

    UnhandledRollbackError(String groupId) {
      super(
          ("A transaction of group '%s' has failed in a container whose error handling counts an"
                  + " outage as a record's attempts, and would skip the record. Call"
                  + " VerdictErrorHandler.installHandler before the container's start. A restart"
                  + " continues with the failed record")
              .formatted(groupId));
    }
  }

  private RollbackGuard() {}

  /** Requires a {@link ListenerConfigurer}, which exempts the containers that it knows. */
  static void enableGuard() {
    isEnabled = true;
  }

  static void exemptThread() {
    STATE.set(State.EXEMPT);
  }

  /** A pool may give the thread to a container that the starter does not know. */
  static void releaseThread() {
    STATE.remove();
  }

  static void settleTransaction() {
    if (STATE.get() == State.UNSETTLED) {
      STATE.set(State.SETTLED);
    }
  }

  /** Precedes each transaction. A failure of {@code createProducer} fails that transaction too. */
  static <K, V> Producer<K, V> guardProducer(Supplier<Producer<K, V>> createProducer) {
    String groupId = KafkaUtils.getConsumerGroupId();
    if (!isEnabled || groupId == null || STATE.get() == State.EXEMPT) {
      return createProducer.get();
    }
    List<String> callers = ContainerFrames.listMethodNames();
    if (callers.stream().anyMatch(RECOVERY_METHODS::contains)) {
      // The container begins this transaction before its processor can settle the failed one.
      return observeCalls(
          createProducer.get(), "sendOffsetsToTransaction", () -> requireSettlement(groupId));
    } else if (callers.stream().limit(1).noneMatch(LISTENER_TRANSACTION_METHODS::contains)) {
      return createProducer.get(); // The listener or a rebalance begins this transaction.
    }
    requireSettlement(groupId);
    STATE.set(State.UNSETTLED);
    return observeCalls(
        createProducer.get(), "commitTransaction", RollbackGuard::settleTransaction);
  }

  private static void requireSettlement(String groupId) {
    if (STATE.get() == State.UNSETTLED) {
      STATE.remove();
      throw new UnhandledRollbackError(groupId);
    }
  }

  @SuppressWarnings("unchecked") // The proxy has the target's type arguments.
  private static <K, V> Producer<K, V> observeCalls(
      Producer<K, V> producer, String methodName, Runnable onReturn) {
    MethodInterceptor interceptor =
        invocation -> {
          Object result = invocation.proceed();
          if (invocation.getMethod().getName().equals(methodName)) {
            onReturn.run();
          }
          return result;
        };
    ProxyFactory factory = new ProxyFactory(Producer.class, interceptor);
    factory.setTarget(producer);
    return (Producer<K, V>) factory.getProxy(Producer.class.getClassLoader());
  }
}

package io.verdict.spring;

import java.util.Set;
import java.util.function.Supplier;
import org.aopalliance.intercept.MethodInterceptor;
import org.apache.kafka.clients.producer.Producer;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.kafka.listener.KafkaMessageListenerContainer;
import org.springframework.kafka.support.KafkaUtils;

/**
 * Stops a transactional container that the starter could not configure, before it commits an offset
 * beyond a failed record. Such a container is no bean and publishes no events, so only its requests
 * for a producer reveal it: it begins a transaction although the previous one has neither committed
 * nor reached {@link ExternalFailures#handleFailure}.
 */
final class RollbackGuard {
  private static final Set<String> LISTENER_TRANSACTION_METHODS =
      Set.of("invokeInTransaction", "invokeBatchListenerInTx");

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

  static void settleTransaction() {
    if (STATE.get() == State.UNSETTLED) {
      STATE.set(State.SETTLED);
    }
  }

  /** Precedes each transaction. A failure of {@code createProducer} fails that transaction too. */
  @SuppressWarnings("unchecked") // The proxy has the target's type arguments.
  static <K, V> Producer<K, V> guardProducer(Supplier<Producer<K, V>> createProducer) {
    String groupId = KafkaUtils.getConsumerGroupId();
    if (!isEnabled || groupId == null || STATE.get() == State.EXEMPT || !isListenerTransaction()) {
      return createProducer.get();
    }
    if (STATE.get() == State.UNSETTLED) {
      STATE.remove();
      throw new UnhandledRollbackError(groupId);
    }
    STATE.set(State.UNSETTLED);
    MethodInterceptor interceptor =
        invocation -> {
          Object result = invocation.proceed();
          if (invocation.getMethod().getName().equals("commitTransaction")) {
            settleTransaction();
          }
          return result;
        };
    ProxyFactory factory = new ProxyFactory(Producer.class, interceptor);
    factory.setTarget(createProducer.get());
    return (Producer<K, V>) factory.getProxy(Producer.class.getClassLoader());
  }

  /** Is false for a transaction that the listener, a recoverer or a rebalance begins. */
  private static boolean isListenerTransaction() {
    String containerClassName = KafkaMessageListenerContainer.class.getName();
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .filter(frame -> frame.getClassName().startsWith(containerClassName))
                    .findFirst())
        .filter(frame -> LISTENER_TRANSACTION_METHODS.contains(frame.getMethodName()))
        .isPresent();
  }
}

package io.verdict.spring;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.errors.InterruptException;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.kafka.support.KafkaUtils;

/**
 * Makes a listener's send outside a transaction synchronous, because the container commits the
 * record's offset without waiting for it. {@code KafkaTemplate} throws the failure of a send that
 * has completed when it returns.
 */
final class ListenerSendInterceptor implements MethodInterceptor {
  private static final ThreadLocal<@Nullable Throwable> LATEST_FAILURE = new ThreadLocal<>();

  private final BooleanSupplier isEnabled;

  private ListenerSendInterceptor(BooleanSupplier isEnabled) {
    this.isEnabled = isEnabled;
  }

  /** Returns and clears the cause of the thread's latest failed send. */
  static @Nullable Throwable takeLatestFailure() {
    Throwable failure = LATEST_FAILURE.get();
    LATEST_FAILURE.remove();
    return failure;
  }

  @SuppressWarnings("unchecked") // The proxy has the target's type arguments.
  static <K, V> Producer<K, V> wrapProducer(Producer<K, V> target, BooleanSupplier isEnabled) {
    ProxyFactory factory = new ProxyFactory(Producer.class, new ListenerSendInterceptor(isEnabled));
    factory.setTarget(target);
    return (Producer<K, V>) factory.getProxy(Producer.class.getClassLoader());
  }

  @Override
  public @Nullable Object invoke(MethodInvocation invocation) throws Throwable {
    Object result = invocation.proceed();
    // Only send returns a future, and only a container with a group id commits offsets.
    if (result instanceof Future<?> send
        && KafkaUtils.getConsumerGroupId() != null
        && isEnabled.getAsBoolean()) {
      boolean hasFailed = !awaitSuccess(send);
      LatestSend.setCurrent(
          new LatestSend(hasFailed || LatestSend.getCurrent().hasUncommittedOutput(), () -> null));
    }
    return result;
  }

  private static boolean awaitSuccess(Future<?> send) {
    try {
      send.get();
      return true;
    } catch (ExecutionException failure) {
      LATEST_FAILURE.set(failure.getCause());
      return false;
    } catch (InterruptedException interrupt) {
      throw new InterruptException(interrupt);
    }
  }
}

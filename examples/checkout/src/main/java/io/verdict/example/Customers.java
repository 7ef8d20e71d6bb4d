package io.verdict.example;

import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** Places orders, and retries each on another checkout instance until it is confirmed. */
public final class Customers {
  private static final int THREAD_COUNT = 200;
  private static final int RESUBMISSION_PERCENT = 1;
  private static final Duration RETRY_DELAY = Duration.ofMillis(20);
  private static final Duration ORDER_TIMEOUT = Duration.ofMinutes(2);

  private final int[] ports;
  private final AtomicInteger startedOrderCount = new AtomicInteger();
  private final AtomicInteger retryCount = new AtomicInteger();

  private Customers(int[] ports) {
    this.ports = ports;
  }

  /** Arguments: the number of orders, then each checkout instance's port. */
  public static void main(String[] arguments) throws InterruptedException, ExecutionException {
    int orderCount = Integer.parseInt(arguments[0]);
    Customers customers =
        new Customers(Arrays.stream(arguments).skip(1).mapToInt(Integer::parseInt).toArray());
    ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT);
    Callable<Integer> task = () -> customers.placeOrders(orderCount);
    try {
      int confirmedCount = 0;
      for (Future<Integer> result : threads.invokeAll(Collections.nCopies(THREAD_COUNT, task))) {
        confirmedCount += result.get();
      }
      System.out.printf(
          "%,d orders confirmed, with %,d retries on another instance%n",
          confirmedCount, customers.retryCount.get());
    } finally {
      threads.shutdown();
    }
  }

  private int placeOrders(int orderCount) throws InterruptedException {
    int confirmedCount = 0;
    for (int index; (index = startedOrderCount.getAndIncrement()) < orderCount; confirmedCount++) {
      placeOrder("order-" + index, index);
      if (ThreadLocalRandom.current().nextInt(100) < RESUBMISSION_PERCENT) {
        retryCount.incrementAndGet();
        placeOrder("order-" + index, index + 1);
      }
    }
    return confirmedCount;
  }

  private void placeOrder(String orderId, int firstInstance) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + ORDER_TIMEOUT.toNanos();
    for (int instance = firstInstance;
        !isConfirmed(ports[instance % ports.length], orderId);
        instance++) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IllegalStateException(orderId + " was not confirmed within " + ORDER_TIMEOUT);
      }
      retryCount.incrementAndGet();
      Thread.sleep(RETRY_DELAY.toMillis());
    }
  }

  private static boolean isConfirmed(int port, String orderId) {
    try {
      return Http.postOrder(port, orderId).join() == Http.OK;
    } catch (CompletionException instanceFailed) {
      return false;
    }
  }
}

package io.verdict.server.kafka.group;

import com.google.common.base.Suppliers;
import io.verdict.runtime.Worker;
import io.verdict.server.kafka.connection.KafkaLoop;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The group state that all of a node's event loops share. It is thread-safe. */
public final class GroupNode {
  private final AtomicReferenceArray<@Nullable GroupLoop> loops;
  private final Supplier<Worker> worker;
  private final AtomicBoolean isFactoryRequested = new AtomicBoolean();
  private volatile @Nullable StateMachineFactory factory;

  public GroupNode(int loopCount, Worker.Factory workers) {
    this.loops = new AtomicReferenceArray<>(loopCount);
    this.worker = Suppliers.memoize(() -> workers.createWorker("groups"));
  }

  /** Registers the group APIs of one event loop; called on that loop. */
  public void startLoop(KafkaLoop kafka) {
    loops.set(kafka.getContext().loopIndex(), new GroupLoop(this, kafka));
  }

  /** Returns null until that loop has started. */
  @Nullable GroupLoop getLoop(int loopIndex) {
    return loops.get(loopIndex);
  }

  /**
   * Returns null until Kafka's classes are loaded. The first call starts that on a worker, because
   * it takes longer than an event loop may pause.
   */
  @Nullable StateMachineFactory pollFactory() {
    if (isFactoryRequested.compareAndSet(false, true)) {
      getWorker().submit(() -> factory = new StateMachineFactory());
    }
    return factory;
  }

  Worker getWorker() {
    return worker.get();
  }
}

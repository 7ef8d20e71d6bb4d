package io.verdict.independent.record;

import io.verdict.client.VerdictException;
import io.verdict.client.VerdictProducer;
import io.verdict.independent.history.Event.ProducerOpening;
import io.verdict.independent.history.Event.Run;
import io.verdict.independent.history.HistoryFile;
import io.verdict.independent.history.Interval;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * The latest producer instance of each transactional id. Half of the ids are never reopened, and
 * two are opened by every process. Every second one writes only through its gateway, as on a large
 * cluster.
 */
final class ProducerPool implements AutoCloseable {
  record Producer(int producerId, int slotIndex, VerdictProducer<String, String> client) {}

  private static final int BUSY_SLOT_COUNT = 16;
  private static final int SLOT_COUNT = 24;
  private static final int SHARED_SLOT_COUNT = 2;
  private static final int ZOMBIE_LIFETIME_SECONDS = 8;

  private final String bootstrapServers;
  private final Run run;
  private final HistoryFile history;
  private final AtomicReferenceArray<Producer> slots = new AtomicReferenceArray<>(SLOT_COUNT);
  private final IdAllocator ids;

  ProducerPool(String bootstrapServers, Run run, HistoryFile history, IdAllocator ids) {
    this.ids = ids;
    this.bootstrapServers = bootstrapServers;
    this.run = run;
    this.history = history;
    for (int slotIndex = 0; slotIndex < SLOT_COUNT; slotIndex++) {
      slots.set(slotIndex, openProducer(slotIndex));
    }
  }

  Producer chooseProducer() {
    return slots.get(ThreadLocalRandom.current().nextInt(BUSY_SLOT_COUNT));
  }

  /** Returns a producer with few transactions, so that no later one prevents a deferral. */
  Producer chooseIdleProducer() {
    return slots.get(ThreadLocalRandom.current().nextInt(BUSY_SLOT_COUNT, SLOT_COUNT));
  }

  Producer chooseReplaceableProducer() {
    return slots.get(ThreadLocalRandom.current().nextInt(BUSY_SLOT_COUNT / 2));
  }

  /** Opens the transactional id of {@code producer} again. The old instance stays open a while. */
  void replaceProducer(Producer producer) {
    try {
      Producer zombie = slots.getAndSet(producer.slotIndex(), openProducer(producer.slotIndex()));
      CompletableFuture.delayedExecutor(ZOMBIE_LIFETIME_SECONDS, TimeUnit.SECONDS)
          .execute(zombie.client()::close);
    } catch (VerdictException exception) {
      // An opening that failed promises nothing, so the history does not need it.
      System.err.println("Opening a producer failed: " + exception.getMessage());
    }
  }

  private Producer openProducer(int slotIndex) {
    String transactionalId =
        run.runId()
            + "-"
            + slotIndex
            + (slotIndex < SHARED_SLOT_COUNT ? "" : "-" + ids.processIndex);
    Map<String, String> properties =
        Map.of(
            "bootstrap.servers",
            bootstrapServers,
            "transactional.id",
            transactionalId,
            "max.leader.connections",
            slotIndex % 2 == 0 ? "128" : "0",
            "transaction.timeout.ms",
            Long.toString(run.transactionTimeoutMicros() / 1000));
    long startMicros = Interval.getNowMicros();
    VerdictProducer<String, String> client =
        VerdictProducer.open(properties, new StringSerializer(), new StringSerializer());
    int producerId = ids.allocateId();
    history.appendEvent(
        new ProducerOpening(producerId, transactionalId, Interval.measureSince(startMicros)));
    return new Producer(producerId, slotIndex, client);
  }

  @Override
  public void close() {
    for (int slotIndex = 0; slotIndex < SLOT_COUNT; slotIndex++) {
      slots.get(slotIndex).client().close();
    }
  }
}

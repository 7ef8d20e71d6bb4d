package io.verdict.testkit.history;

import io.verdict.testkit.history.Event.Begin;
import io.verdict.testkit.history.Event.Delivery;
import io.verdict.testkit.history.Event.Seek;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;

/** The first pass, over one stream: checks each consumer's order and groups events by checkout. */
final class StreamScanner implements Consumer<Event> {
  /** Consecutive checkouts share a bucket, so that a stream writes to few buckets at a time. */
  private static final int CHECKOUTS_PER_STRIPE = 1024;

  private static final long NO_OFFSET = Long.MIN_VALUE;

  private final RunFacts facts;
  private final Findings findings;
  private final Buckets<Event>.Appender appender;
  private final int bucketCount;
  private final PartitionLayout layout;
  private final Int2ObjectHashMap<Long2LongHashMap> offsetsByConsumer = new Int2ObjectHashMap<>();
  private int maxTimeoutMillis;

  StreamScanner(
      RunFacts facts,
      Findings findings,
      Buckets<Event>.Appender appender,
      int bucketCount,
      PartitionLayout layout) {
    this.facts = facts;
    this.findings = findings;
    this.appender = appender;
    this.bucketCount = bucketCount;
    this.layout = layout;
  }

  @Override
  public void accept(Event event) {
    if (event.checkoutId() != Event.NO_CHECKOUT) {
      long stripe = event.checkoutId() / CHECKOUTS_PER_STRIPE;
      appender.appendRow(Math.floorMod(stripe, bucketCount), event);
      if (event instanceof Delivery delivery) {
        checkDeliveryOrder(delivery);
      } else if (event instanceof Begin begin && begin.timeoutMillis() > maxTimeoutMillis) {
        maxTimeoutMillis = begin.timeoutMillis();
        facts.addTimeout(maxTimeoutMillis);
      }
    } else if (event instanceof Seek seek) {
      getOffsets(seek.consumer()).remove(PartitionLayout.createKey(seek.topic(), seek.partition()));
    } else {
      facts.addEvent(event);
    }
  }

  private void checkDeliveryOrder(Delivery delivery) {
    long partitionKey = PartitionLayout.createKey(delivery.topic(), delivery.partition());
    layout.addOffset(partitionKey, delivery.offset());
    long previousOffset = getOffsets(delivery.consumer()).put(partitionKey, delivery.offset());
    if (delivery.offset() <= previousOffset) {
      findings.addViolation(
          Violation.DELIVERY_ORDER, "Delivered after offset " + previousOffset, delivery);
    }
  }

  private Long2LongHashMap getOffsets(int consumer) {
    return offsetsByConsumer.computeIfAbsent(consumer, key -> new Long2LongHashMap(NO_OFFSET));
  }
}

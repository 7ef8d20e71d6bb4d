package io.verdict.testkit.history;

import io.verdict.testkit.history.Event.Answer;
import io.verdict.testkit.history.Event.Api;
import io.verdict.testkit.history.Event.Arrival;
import io.verdict.testkit.history.Event.Begin;
import io.verdict.testkit.history.Event.Call;
import io.verdict.testkit.history.Event.CommitCall;
import io.verdict.testkit.history.Event.Delivery;
import io.verdict.testkit.history.Event.Disruption;
import io.verdict.testkit.history.Event.Flush;
import io.verdict.testkit.history.Event.Intent;
import io.verdict.testkit.history.Event.ProducerOpen;
import io.verdict.testkit.history.Event.ProducerOutage;
import io.verdict.testkit.history.Event.QuorumLoss;
import io.verdict.testkit.history.Event.Result;
import io.verdict.testkit.history.Event.Seek;
import io.verdict.testkit.history.Event.Subscription;

/** Encodes an event as its type followed by its components. */
final class EventCodec implements RowCodec<Event> {
  static final EventCodec INSTANCE = new EventCodec();

  private static final int ARRIVAL = 0;
  private static final int BEGIN = 1;
  private static final int FLUSH = 2;
  private static final int COMMIT_CALL = 3;
  private static final int ANSWER = 4;
  private static final int DELIVERY = 5;
  private static final int SUBSCRIPTION = 6;
  private static final int SEEK = 7;
  private static final int PRODUCER_OPEN = 8;
  private static final int PRODUCER_OUTAGE = 9;
  private static final int DISRUPTION = 10;
  private static final int QUORUM_LOSS = 11;

  private static final Intent[] INTENTS = Intent.values();
  private static final Api[] APIS = Api.values();
  private static final Call[] CALLS = Call.values();
  private static final Result[] RESULTS = Result.values();

  private EventCodec() {}

  @Override
  public void encodeRow(Event event, BlockEncoder encoder) {
    if (event instanceof Arrival arrival) {
      encoder
          .putLong(ARRIVAL)
          .putTime(arrival.timeNanos())
          .putCheckoutId(arrival.checkoutId())
          .putEnum(arrival.intent());
    } else if (event instanceof Begin begin) {
      encoder
          .putLong(BEGIN)
          .putTime(begin.timeNanos())
          .putCheckoutId(begin.checkoutId())
          .putLong(begin.attempt())
          .putLong(begin.producer())
          .putEnum(begin.api())
          .putLong(begin.recordCount())
          .putLong(begin.timeoutMillis());
    } else if (event instanceof Flush flush) {
      encoder
          .putLong(FLUSH)
          .putTime(flush.timeNanos())
          .putCheckoutId(flush.checkoutId())
          .putLong(flush.attempt())
          .putLong(flush.recordCount());
    } else if (event instanceof CommitCall call) {
      encoder
          .putLong(COMMIT_CALL)
          .putTime(call.timeNanos())
          .putCheckoutId(call.checkoutId())
          .putLong(call.attempt());
    } else if (event instanceof Answer answer) {
      encoder
          .putLong(ANSWER)
          .putTime(answer.timeNanos())
          .putCheckoutId(answer.checkoutId())
          .putLong(answer.attempt())
          .putEnum(answer.call())
          .putTime(answer.callStartNanos())
          .putEnum(answer.result())
          .putBoolean(answer.retried())
          .putLong(answer.winnerDigest())
          .putLong(answer.positionDigest());
    } else if (event instanceof Delivery delivery) {
      encoder
          .putLong(DELIVERY)
          .putTime(delivery.timeNanos())
          .putCheckoutId(delivery.checkoutId())
          .putLong(delivery.attempt())
          .putLong(delivery.recordIndex())
          .putLong(delivery.reader())
          .putLong(delivery.consumer())
          .putLong(delivery.topic())
          .putLong(delivery.partition())
          .putLong(delivery.offset())
          .putBoolean(delivery.intact());
    } else if (event instanceof Subscription subscription) {
      encoder
          .putLong(SUBSCRIPTION)
          .putTime(subscription.timeNanos())
          .putLong(subscription.reader());
    } else if (event instanceof Seek seek) {
      encoder
          .putLong(SEEK)
          .putTime(seek.timeNanos())
          .putLong(seek.consumer())
          .putLong(seek.topic())
          .putLong(seek.partition());
    } else if (event instanceof ProducerOpen open) {
      encoder
          .putLong(PRODUCER_OPEN)
          .putTime(open.timeNanos())
          .putTime(open.callStartNanos())
          .putLong(open.transactionalId())
          .putLong(open.producer());
    } else if (event instanceof ProducerOutage outage) {
      encoder
          .putLong(PRODUCER_OUTAGE)
          .putTime(outage.timeNanos())
          .putTime(outage.endNanos())
          .putLong(outage.producer());
    } else if (event instanceof Disruption disruption) {
      encoder.putLong(DISRUPTION).putTime(disruption.timeNanos()).putTime(disruption.endNanos());
    } else if (event instanceof QuorumLoss loss) {
      encoder
          .putLong(QUORUM_LOSS)
          .putTime(loss.timeNanos())
          .putTime(loss.endNanos())
          .putTime(loss.timeNanos()); // Format version 1 has an unused third time.
    } else {
      throw new IllegalArgumentException("Event has no encoding: " + event);
    }
  }

  @Override
  public Event decodeRow(BlockDecoder decoder) {
    int type = decoder.getInt();
    return switch (type) {
      case ARRIVAL ->
          new Arrival(decoder.getTime(), decoder.getCheckoutId(), INTENTS[decoder.getInt()]);
      case BEGIN ->
          new Begin(
              decoder.getTime(),
              decoder.getCheckoutId(),
              decoder.getInt(),
              decoder.getInt(),
              APIS[decoder.getInt()],
              decoder.getInt(),
              decoder.getInt());
      case FLUSH ->
          new Flush(decoder.getTime(), decoder.getCheckoutId(), decoder.getInt(), decoder.getInt());
      case COMMIT_CALL ->
          new CommitCall(decoder.getTime(), decoder.getCheckoutId(), decoder.getInt());
      case ANSWER ->
          new Answer(
              decoder.getTime(),
              decoder.getCheckoutId(),
              decoder.getInt(),
              CALLS[decoder.getInt()],
              decoder.getTime(),
              RESULTS[decoder.getInt()],
              decoder.getBoolean(),
              decoder.getInt(),
              decoder.getInt());
      case DELIVERY ->
          new Delivery(
              decoder.getTime(),
              decoder.getCheckoutId(),
              decoder.getInt(),
              decoder.getInt(),
              decoder.getInt(),
              decoder.getInt(),
              decoder.getInt(),
              decoder.getInt(),
              decoder.getLong(),
              decoder.getBoolean());
      case SUBSCRIPTION -> new Subscription(decoder.getTime(), decoder.getInt());
      case SEEK ->
          new Seek(decoder.getTime(), decoder.getInt(), decoder.getInt(), decoder.getInt());
      case PRODUCER_OPEN ->
          new ProducerOpen(
              decoder.getTime(), decoder.getTime(), decoder.getInt(), decoder.getInt());
      case PRODUCER_OUTAGE ->
          new ProducerOutage(decoder.getTime(), decoder.getTime(), decoder.getInt());
      case DISRUPTION -> new Disruption(decoder.getTime(), decoder.getTime());
      case QUORUM_LOSS -> {
        QuorumLoss loss = new QuorumLoss(decoder.getTime(), decoder.getTime());
        decoder.getTime();
        yield loss;
      }
      default -> throw new IllegalArgumentException("Unknown event type " + type);
    };
  }
}

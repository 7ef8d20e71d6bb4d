package io.verdict.protocol.trace;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.BrokerMessage.Write;
import io.verdict.protocol.message.CoordinatorMessage.PushOutcome;
import io.verdict.protocol.message.GatewayMessage.Forward;
import io.verdict.protocol.message.GatewayMessage.OutcomeBatch;
import io.verdict.protocol.message.GatewayMessage.RetriableWrite;
import io.verdict.protocol.message.GatewayMessage.VoteBatch;
import io.verdict.protocol.message.GatewayMessage.VotingWrite;
import io.verdict.protocol.message.GatewayMessage.WriteVote;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.OutcomeRows;
import io.verdict.protocol.message.TraceMessage;
import io.verdict.protocol.message.TraceMessage.Stage;
import io.verdict.protocol.message.TraceMessage.TraceEvent;
import io.verdict.protocol.message.VoteRows;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.transaction.TransactionId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * The probes of this process. Until a benchmark sets a sampling period, each costs one volatile
 * read. The state is static so that a probe needs no wiring; nothing in the product reads it, so
 * the simulator stays deterministic. Thread-safe.
 */
public final class Tracer {
  public static final int MIN_SAMPLING_PERIOD = 8;

  /** Reaching it shows that nobody takes the events, which ends the sampling. */
  static final int MAX_EVENT_COUNT = 32_768;

  private static final int MAX_AWAITED_RECORDS = 1_024;
  private static final int GROUP_BUCKET_COUNT = 4_096;

  /** A sampled write. Readers know no transactions, so its later stages are found by offset. */
  private record AwaitedRecord(Stage stage, long transactionHash, int groupId, long offset) {}

  private static final ThreadLocal<long[]> PACING_NANOS =
      ThreadLocal.withInitial(() -> new long[1]);

  /** Counts the awaited records by the hash of their group, so that most reads take no lock. */
  private static final AtomicIntegerArray AWAITED_COUNTS =
      new AtomicIntegerArray(GROUP_BUCKET_COUNT);

  private static volatile int samplingPeriod;

  // Guarded by the class.
  private static final List<TraceEvent> EVENTS = new ArrayList<>();
  private static final Queue<AwaitedRecord> AWAITED_RECORDS = new ArrayDeque<>();

  private Tracer() {}

  /** Returns the events since the previous call, and sets the period; 0 ends the sampling. */
  public static synchronized List<TraceEvent> takeEvents(int newSamplingPeriod) {
    samplingPeriod = newSamplingPeriod <= 0 ? 0 : Math.max(MIN_SAMPLING_PERIOD, newSamplingPeriod);
    List<TraceEvent> events = List.copyOf(EVENTS);
    EVENTS.clear();
    return events;
  }

  public static void answerRequest(Connection connection, TraceMessage.TakeTrace request) {
    connection.send(
        new TraceMessage.Trace(
            ErrorCode.NONE, System.nanoTime(), takeEvents(request.samplingPeriod())));
  }

  public static void recordSend(Message message) {
    if (samplingPeriod == 0) {
      return;
    }
    if (message instanceof Forward forward) {
      recordForward(Stage.WRITE_SENT, forward);
    } else if (message instanceof RetriableWrite retriable) {
      recordSend(retriable.voting());
    } else if (message instanceof VotingWrite voting) {
      recordSend(voting.write());
    } else if (message instanceof Write write) {
      recordStage(Stage.WRITE_SENT, write.transactionId(), write.groupId());
    } else if (message instanceof WriteVote vote) {
      recordStage(Stage.VOTE_SENT, vote.transactionId(), vote.part().index());
    } else if (message instanceof PushOutcome push) {
      recordStage(Stage.PUSH_SENT, push.transactionId(), push.groupId());
    } else if (message instanceof VoteBatch batch) {
      recordVotes(Stage.VOTE_SENT, batch);
    } else if (message instanceof OutcomeBatch batch) {
      OutcomeRows.readPushes(batch, Tracer::recordSend);
    }
  }

  public static void recordReceipt(Message message) {
    if (samplingPeriod == 0) {
      return;
    }
    if (message instanceof Write write) {
      recordStage(Stage.WRITE_RECEIVED, write.transactionId(), write.groupId());
    } else if (message instanceof Forward forward) {
      recordForward(Stage.WRITE_AT_GATEWAY, forward);
    } else if (message instanceof WriteVote vote) {
      recordStage(Stage.VOTE_RECEIVED, vote.transactionId(), vote.part().index());
    } else if (message instanceof PushOutcome push) {
      recordStage(Stage.PUSH_RECEIVED, push.transactionId(), push.groupId());
    } else if (message instanceof VoteBatch batch) {
      recordVotes(Stage.VOTE_RECEIVED, batch);
    }
  }

  private static void recordVotes(Stage stage, VoteBatch batch) {
    VoteRows.readVotes(
        batch,
        (id, returnAddress, partIndex, partCount, firstGroupId, groupId, baseOffset, request) ->
            recordStage(stage, id, partIndex));
  }

  public static void recordStage(Stage stage, TransactionId id) {
    recordStage(stage, id, TraceEvent.NO_GROUP);
  }

  private static void recordStage(Stage stage, TransactionId id, int groupId) {
    if (isSampled(id)) {
      addEvent(stage, hashTransaction(id), groupId, 0);
    }
  }

  public static void recordAnswer(TransactionId id, long checkoutId) {
    if (isSampled(id)) {
      addEvent(Stage.ANSWERED, hashTransaction(id), TraceEvent.NO_GROUP, checkoutId);
    }
  }

  /** Ignores a refused write, whose {@code baseOffset} is negative. */
  public static void recordDurableWrite(TransactionId id, int groupId, long baseOffset) {
    if (isSampled(id) && baseOffset >= 0) {
      addEvent(Stage.WRITE_DURABLE, hashTransaction(id), groupId, 0);
      recordPosition(id, groupId, baseOffset);
    }
  }

  /** Follows a write from {@code baseOffset} on. A deferred write gets a second position. */
  public static void recordPosition(TransactionId id, int groupId, long baseOffset) {
    if (isSampled(id)) {
      long hash = hashTransaction(id);
      awaitRecord(new AwaitedRecord(Stage.READABLE, hash, groupId, baseOffset));
      awaitRecord(new AwaitedRecord(Stage.FETCHED, hash, groupId, baseOffset));
    }
  }

  /** Records that a partition's records below {@code endOffset} have reached {@code stage}. */
  public static void recordOffset(Stage stage, int groupId, long endOffset) {
    if (samplingPeriod != 0 && AWAITED_COUNTS.get(getBucket(groupId)) > 0) {
      completeRecords(stage, groupId, endOffset);
    }
  }

  public static void recordFsync(long durationNanos) {
    int period = samplingPeriod;
    if (period != 0 && ThreadLocalRandom.current().nextInt(period) == 0) {
      addEvent(Stage.FSYNC, 0, TraceEvent.NO_GROUP, durationNanos);
    }
  }

  /** Records how long the calling event loop has waited before its next iteration. */
  public static void recordPacing(long waitNanos) {
    if (samplingPeriod != 0) {
      PACING_NANOS.get()[0] = waitNanos;
    }
  }

  private static void recordForward(Stage stage, Forward forward) {
    WritePrefix write = WritePrefix.decodeWrite(forward.message());
    if (write != null) {
      recordStage(stage, write.transactionId(), write.groupId());
    }
  }

  private static boolean isSampled(TransactionId id) {
    int period = samplingPeriod;
    return period != 0 && (int) (hashTransaction(id) >>> 33) % period == 0;
  }

  private static long hashTransaction(TransactionId id) {
    long hash = mixBits(mixBits(id.producerId()) + (((long) id.epoch() << 32) | id.shard()));
    return mixBits(hash + id.sequence());
  }

  private static long mixBits(long value) {
    long product = value * 0x9E3779B97F4A7C15L;
    return (product ^ (product >>> 29)) * 0xBF58476D1CE4E5B9L;
  }

  private static synchronized void addEvent(Stage stage, long hash, int groupId, long value) {
    if (EVENTS.size() < MAX_EVENT_COUNT) {
      EVENTS.add(
          new TraceEvent(stage, hash, groupId, System.nanoTime(), PACING_NANOS.get()[0], value));
    } else {
      samplingPeriod = 0;
    }
  }

  private static synchronized void awaitRecord(AwaitedRecord awaited) {
    if (AWAITED_RECORDS.size() == MAX_AWAITED_RECORDS) {
      AWAITED_COUNTS.decrementAndGet(getBucket(AWAITED_RECORDS.remove().groupId()));
    }
    AWAITED_RECORDS.add(awaited);
    AWAITED_COUNTS.incrementAndGet(getBucket(awaited.groupId()));
  }

  private static synchronized void completeRecords(Stage stage, int groupId, long endOffset) {
    for (Iterator<AwaitedRecord> records = AWAITED_RECORDS.iterator(); records.hasNext(); ) {
      AwaitedRecord awaited = records.next();
      if (awaited.groupId() == groupId
          && awaited.stage() == stage
          && awaited.offset() < endOffset) {
        records.remove();
        AWAITED_COUNTS.decrementAndGet(getBucket(groupId));
        addEvent(stage, awaited.transactionHash(), groupId, 0);
      }
    }
  }

  private static int getBucket(int groupId) {
    return groupId & (GROUP_BUCKET_COUNT - 1);
  }
}

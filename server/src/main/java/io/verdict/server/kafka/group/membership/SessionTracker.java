package io.verdict.server.kafka.group.membership;

import com.google.common.primitives.Longs;
import io.verdict.protocol.codec.Codec;
import io.verdict.protocol.codec.Tag;
import io.verdict.protocol.net.Clock;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Carries the remaining time of silent members' sessions from one coordinator to the next.
 *
 * <p>Kafka's state machine restarts every session when it loads, and stores a classic member's
 * departure only when the rebalance completes. If coordinators change more often than the session
 * timeout, a dead member would block its group indefinitely. Sessions are known by their timer
 * keys. A stale checkpoint can only cause a rebalance.
 */
public final class SessionTracker {
  /** The key of the checkpoint record. Kafka's record types start with a small positive number. */
  private static final byte[] RECORD_KEY = {Byte.MAX_VALUE, -1};

  /** A session is checkpointed after this silence, and has at least this long after a load. */
  private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** An ended session is remembered for longer than its rebalance normally takes. */
  private static final long ENDED_RETENTION_NANOS = TimeUnit.MINUTES.toNanos(10);

  private static final int MAX_CHECKPOINT_ENTRIES = 1_000;
  private static final int MAX_KEY_LENGTH = 1_200;
  private static final Codec<Checkpoint> CODEC = Codec.of(Checkpoint.class);

  private final Clock clock;
  private final Map<String, Session> runningSessions = new HashMap<>();

  /** The end time of each session, oldest first. */
  private final Map<String, Long> endedSessions = new LinkedHashMap<>();

  private Map<String, Long> storedRemainingNanos = Map.of();
  private boolean isLoading = true;

  private record Session(long silentFromNanos, long deadlineNanos) {}

  /** The stored form. The tag is the format version. */
  sealed interface Checkpoint {
    /**
     * The remaining time by timer key or rejoin key, and the entry of {@link JoinEpochs}. Readers
     * ignore unknown keys.
     */
    @Tag(1)
    record Version1(Map<String, Long> remainingNanos) implements Checkpoint {}
  }

  public SessionTracker(Clock clock) {
    this.clock = clock;
  }

  public static byte[] getRecordKey() {
    return RECORD_KEY.clone();
  }

  public void restoreCheckpoint(byte[] checkpoint) {
    storedRemainingNanos = ((Checkpoint.Version1) CODEC.decode(checkpoint)).remainingNanos();
  }

  public Map<String, Long> getCheckpointEntries() {
    return storedRemainingNanos;
  }

  public void finishLoading() {
    isLoading = false;
  }

  /** Returns the delay that the timer must use instead of {@code delayNanos}. */
  public long startTimer(String key, long delayNanos) {
    if (delayNanos <= SILENCE_NANOS || !isSessionTimer(key)) {
      return delayNanos;
    }
    long nowNanos = clock.getMonotonicNanos();
    Long remainingNanos = isLoading ? storedRemainingNanos.get(key) : null;
    endedSessions.remove(key);
    if (remainingNanos == null) {
      runningSessions.put(key, new Session(nowNanos + SILENCE_NANOS, nowNanos + delayNanos));
      return delayNanos;
    }
    long shortenedNanos = Longs.constrainToRange(remainingNanos, SILENCE_NANOS, delayNanos);
    runningSessions.put(key, new Session(nowNanos, nowNanos + shortenedNanos));
    return shortenedNanos;
  }

  /** Notes that a timer expired or was cancelled. */
  public void endTimer(String key) {
    if (runningSessions.remove(key) != null) {
      endedSessions.put(key, clock.getMonotonicNanos());
      if (endedSessions.size() > MAX_CHECKPOINT_ENTRIES / 2) {
        endedSessions.remove(endedSessions.keySet().iterator().next());
      }
    }
  }

  /** Returns a checkpoint that the caller must append, or null if the last one still holds. */
  public byte @Nullable [] pollCheckpoint(Map<String, Long> otherEntries) {
    long nowNanos = clock.getMonotonicNanos();
    endedSessions.values().removeIf(endNanos -> nowNanos - endNanos > ENDED_RETENTION_NANOS);
    Map<String, Long> remainingNanos = new TreeMap<>();
    endedSessions.keySet().forEach(key -> remainingNanos.put(key, 0L));
    runningSessions.forEach(
        (key, session) -> {
          if (nowNanos >= session.silentFromNanos()
              && remainingNanos.size() < MAX_CHECKPOINT_ENTRIES) {
            remainingNanos.put(key, session.deadlineNanos() - nowNanos);
          }
        });
    remainingNanos.putAll(otherEntries);
    if (remainingNanos.equals(storedRemainingNanos)) {
      return null;
    }
    storedRemainingNanos = remainingNanos;
    return CODEC.encode(new Checkpoint.Version1(remainingNanos));
  }

  /** Recognizes the session timers of KIP-848 members and of classic members. */
  private static boolean isSessionTimer(String key) {
    return key.length() <= MAX_KEY_LENGTH
        && (key.startsWith("session-timeout-") || key.startsWith("heartbeat-"));
  }
}

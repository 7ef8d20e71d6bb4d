package io.verdict.protocol.fault;

import io.verdict.protocol.codec.Tag;
import java.util.List;

/** A fault of one node. Constructors throw {@link IllegalArgumentException} for invalid values. */
public sealed interface Fault {
  long MAX_MILLIS = 24 * 3_600_000L;

  /**
   * Makes every fsync wait for the end of the current stall.
   *
   * @param stallMillis the length of a stall, or 0 for one stall as long as the fault
   * @param meanIntervalMillis the mean time between the starts of two stalls
   */
  @Tag(1)
  record FsyncStall(long stallMillis, long meanIntervalMillis) implements Fault {
    public FsyncStall {
      checkRange("stall", stallMillis, 0, MAX_MILLIS);
      checkRange("interval", meanIntervalMillis, stallMillis, MAX_MILLIS);
    }
  }

  /** Reports no free space, and fails every write that extends a file. */
  @Tag(2)
  record DiskFull() implements Fault {}

  /** Delays what the node sends, and what it receives from clients, in order per connection. */
  @Tag(3)
  record Delay(long minMillis, long maxMillis) implements Fault {
    public Delay {
      checkRange("delay", minMillis, 0, MAX_MILLIS);
      checkRange("delay", maxMillis, minMillis, MAX_MILLIS);
    }
  }

  /** Holds back the traffic with {@code nodeIds}, and with all clients if {@code clients}. */
  @Tag(4)
  record Partition(List<Integer> nodeIds, boolean clients, boolean inbound, boolean outbound)
      implements Fault {}

  /** Drops {@code fraction} of the writes to clients, and closes the connection of each. */
  @Tag(5)
  record DropResponses(double fraction) implements Fault {
    public DropResponses {
      checkFraction(fraction);
    }
  }

  /** Shifts the wall clock. */
  @Tag(6)
  record ClockSkew(long offsetMillis) implements Fault {
    public ClockSkew {
      checkRange("offset", offsetMillis, -MAX_MILLIS, MAX_MILLIS);
    }
  }

  /** Makes the node's elected leaders resign without a handover. It has no duration. */
  @Tag(7)
  record Depose() implements Fault {}

  /** Stalls every fsync, so that nothing is decided, and deposes the node's leaders at its end. */
  @Tag(8)
  record Handover() implements Fault {}

  /** Stops the process with SIGSTOP. It needs a duration, since it cannot be cleared. */
  @Tag(9)
  record Pause() implements Fault {}

  /** Ends the process with SIGKILL, and starts it again after the duration, if there is one. */
  @Tag(10)
  record Kill(DiskChange diskChange) implements Fault {}

  /** Stalls connections as TCP would if {@code fraction} of the node's packets were lost. */
  @Tag(11)
  record PacketLoss(double fraction) implements Fault {
    public PacketLoss {
      checkFraction(fraction);
    }
  }

  /** Lets the process run for only {@code runMillis} of each period. It cannot be cleared. */
  @Tag(12)
  record Throttle(long runMillis, long periodMillis) implements Fault {
    public Throttle {
      checkRange("run", runMillis, 1, MAX_MILLIS);
      checkRange("period", periodMillis, runMillis, MAX_MILLIS);
    }
  }

  /** Makes every file read, and every access to a shard's store, wait until the fault ends. */
  @Tag(13)
  record ReadStall() implements Fault {}

  /**
   * Adds a delay to what the node sends to {@code nodeIds}, and to both directions of its client
   * connections if {@code clients}.
   */
  @Tag(14)
  record LinkDelay(List<Integer> nodeIds, boolean clients, long delayMillis) implements Fault {
    public LinkDelay {
      checkRange("delay", delayMillis, 0, MAX_MILLIS);
    }
  }

  /** Like {@link Kill}, but with SIGTERM, so that the node first hands over its leaderships. */
  @Tag(15)
  record Stop() implements Fault {}

  /** Returns whether the node's process exits. */
  default boolean endsProcess() {
    return this instanceof Kill || this instanceof Stop;
  }

  /** What happens to the data directory of a killed node. */
  enum DiskChange {
    KEEP,
    /** Every write that was not synced is undone, as in a power loss. */
    LOSE_UNSYNCED,
    WIPE,
    /** The directory is copied, for a later {@link #ROLL_BACK}. */
    SAVE_COPY,
    ROLL_BACK,
    CORRUPT_WAL,
    CORRUPT_CHECKPOINT,
    /** The entries in the middle of each segment are damaged. */
    CORRUPT_SEGMENTS,
    /** The snapshot at the head of each segment is damaged. */
    CORRUPT_SNAPSHOTS,
    /** The coordinator's key-value tables are damaged. */
    CORRUPT_STATE
  }

  private static void checkFraction(double fraction) {
    if (!(fraction >= 0 && fraction <= 1)) {
      throw new IllegalArgumentException("fraction=" + fraction + " is not from 0 to 1");
    }
  }

  private static void checkRange(String name, long millis, long minMillis, long maxMillis) {
    if (millis < minMillis || millis > maxMillis) {
      throw new IllegalArgumentException(
          "%s=%dms is not from %dms to %dms".formatted(name, millis, minMillis, maxMillis));
    }
  }
}

package io.verdict.client.internal.admin;

import io.verdict.protocol.ErrorCode;
import java.util.ArrayDeque;

/**
 * Limits the lookups that one client has at one shard. The others wait here, where they cost the
 * shard nothing and delay none of this client's resolutions. Only the shard's refusals shrink it,
 * so a slow network does not. Confined to the event loop.
 */
final class LookupWindow {
  static final int INITIAL_SIZE = 16;
  static final int MIN_SIZE = 2;
  static final int MAX_SIZE = 4_096;

  /** Oldest first. */
  private final ArrayDeque<Lookup> waitingLookups = new ArrayDeque<>();

  private double size = INITIAL_SIZE;
  private int startedCount;

  /** Whether the shard has refused a lookup since this window was last empty. */
  private boolean isCongested;

  /** One call's share of the window. */
  final class Lookup {
    private final Runnable start;
    private boolean isStarted;

    Lookup(Runnable start) {
      this.start = start;
    }

    /** Runs the start action now, or once the window has room. */
    void submitLookup() {
      waitingLookups.add(this);
      startLookups();
    }

    /** A full window doubles in each round trip, or grows by one after a refusal. */
    void recordResponse(ErrorCode error) {
      if (error == ErrorCode.OVERLOADED) {
        size = Math.max(size - 1, MIN_SIZE);
        isCongested = true;
      } else if (error == ErrorCode.NONE && !waitingLookups.isEmpty()) {
        size = Math.min(size + (isCongested ? 1 / size : 1), MAX_SIZE);
      }
    }

    /** Must be called once, when the call ends. */
    void endLookup() {
      if (isStarted) {
        startedCount--;
        isCongested &= startedCount > 0 || !waitingLookups.isEmpty();
      } else {
        waitingLookups.remove(this); // Calls expire oldest first, so it is the first.
      }
    }
  }

  /**
   * The newest starts first. Under overload the oldest would expire before its answer, and the
   * shard would then get lookups as fast as they expire.
   */
  void startLookups() {
    while (startedCount < size && !waitingLookups.isEmpty()) {
      Lookup lookup = waitingLookups.removeLast();
      lookup.isStarted = true;
      startedCount++;
      lookup.start.run();
    }
  }
}

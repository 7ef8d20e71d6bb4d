package io.verdict.protocol.net;

import io.verdict.protocol.net.EventLoop.ResettableTimer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The resettable timers of one event loop. Their due times are in one array, so a reset is a single
 * store, and a scan of thousands touches only the timers that are due. Confined to the event loop.
 */
final class TimerTable {
  private static final long MIN_SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long NEVER = Long.MAX_VALUE;
  private static final int CLOSED_INDEX = -1;

  private final EventLoop loop;
  private final List<Entry> entries = new ArrayList<>();

  /** By index in {@link #entries}. */
  private long[] dueNanos = new long[2];

  private EventLoop.@Nullable Timer scanTimer;
  private long nextScanNanos = NEVER;
  private long minNextScanNanos;

  TimerTable(EventLoop loop) {
    this.loop = loop;
  }

  ResettableTimer addTimer(Runnable task) {
    Entry entry = new Entry(task, entries.size());
    if (entry.index == dueNanos.length) {
      dueNanos = Arrays.copyOf(dueNanos, 2 * dueNanos.length);
    }
    dueNanos[entry.index] = NEVER;
    entries.add(entry);
    return entry;
  }

  private void scheduleScan(long timeNanos) {
    long scanNanos = Math.max(timeNanos, minNextScanNanos);
    if (scanNanos < nextScanNanos) {
      cancelScan();
      nextScanNanos = scanNanos;
      // Only a repeating timer overtakes a backlog of other timers.
      scanTimer =
          loop.scheduleRepeating(
              Math.max(1, scanNanos - loop.getMonotonicNanos()), this::runDueTimers);
    }
  }

  private void cancelScan() {
    if (scanTimer != null) {
      scanTimer.cancel();
      scanTimer = null;
    }
    nextScanNanos = NEVER;
  }

  private void runDueTimers() {
    cancelScan();
    long nowNanos = loop.getMonotonicNanos();
    minNextScanNanos = nowNanos + MIN_SCAN_INTERVAL_NANOS;
    List<Entry> dueEntries = new ArrayList<>();
    long earliestNanos = NEVER;
    for (int index = 0; index < entries.size(); index++) {
      if (dueNanos[index] <= nowNanos) {
        dueEntries.add(entries.get(index));
      } else {
        earliestNanos = Math.min(earliestNanos, dueNanos[index]);
      }
    }
    scheduleScan(earliestNanos);
    for (Entry entry : dueEntries) {
      // An earlier task may have reset or cancelled it.
      if (entry.index != CLOSED_INDEX && dueNanos[entry.index] <= nowNanos) {
        dueNanos[entry.index] = NEVER;
        entry.task.run();
      }
    }
  }

  private final class Entry implements ResettableTimer {
    final Runnable task;
    int index;

    Entry(Runnable task, int index) {
      this.task = task;
      this.index = index;
    }

    @Override
    public long getDueNanos() {
      return index == CLOSED_INDEX ? NEVER : dueNanos[index];
    }

    @Override
    public void setDueNanos(long timeNanos) {
      if (index != CLOSED_INDEX) {
        dueNanos[index] = timeNanos;
        scheduleScan(timeNanos);
      }
    }

    @Override
    public void cancel() {
      if (index == CLOSED_INDEX) {
        return;
      }
      Entry last = entries.remove(entries.size() - 1);
      if (last != this) {
        dueNanos[index] = dueNanos[last.index];
        last.index = index;
        entries.set(index, last);
      }
      index = CLOSED_INDEX;
      if (entries.isEmpty()) {
        cancelScan();
      }
    }
  }
}

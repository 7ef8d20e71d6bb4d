package io.verdict.server.raft.core;

import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.message.RaftMessage.AppendBatch;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Collects one iteration's appends for a connection, and sends them as an {@link AppendBatch}. */
final class AppendBatcher {
  /** A larger append gains nothing from a batch. */
  static final int MAX_APPEND_BYTES = 32 << 10;

  private static final int TARGET_BATCH_BYTES = 64 << 10;

  private final EventLoop loop;
  private final Connection connection;
  private final Runnable sendTask = this::sendBatch;
  private long[] values = new long[4 * AppendBatch.VALUE_COUNT];
  private int valueCount;
  private List<byte[]> payloads = new ArrayList<>();
  private int batchBytes;

  AppendBatcher(EventLoop loop, Connection connection) {
    this.loop = loop;
    this.connection = connection;
  }

  void addAppend(
      int groupId,
      long term,
      long sequence,
      long previousIndex,
      long commitIndex,
      List<LogEntry> entries,
      int sizeBytes) {
    if (valueCount == 0) {
      loop.runBeforeFlush(sendTask);
    } else if (valueCount == values.length) {
      values = Arrays.copyOf(values, 2 * valueCount);
    }
    values[valueCount + AppendBatch.GROUP_ID] = groupId;
    values[valueCount + AppendBatch.TERM] = term;
    values[valueCount + AppendBatch.SEQUENCE] = sequence;
    values[valueCount + AppendBatch.PREVIOUS_INDEX] = previousIndex;
    values[valueCount + AppendBatch.COMMIT_INDEX] = commitIndex;
    values[valueCount + AppendBatch.ENTRY_COUNT] = entries.size();
    valueCount += AppendBatch.VALUE_COUNT;
    for (int i = 0; i < entries.size(); i++) {
      payloads.add(entries.get(i).payload());
    }
    batchBytes += sizeBytes;
    if (batchBytes >= TARGET_BATCH_BYTES) {
      sendBatch();
    }
  }

  /** Sends the appends so far, so that a later message cannot overtake them. */
  void sendBatch() {
    if (valueCount > 0) {
      connection.send(new AppendBatch(Arrays.copyOf(values, valueCount), payloads));
      payloads = new ArrayList<>(payloads.size());
      valueCount = 0;
      batchBytes = 0;
    }
  }
}

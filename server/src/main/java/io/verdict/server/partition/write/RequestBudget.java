package io.verdict.server.partition.write;

import io.verdict.protocol.ErrorCode;
import io.verdict.server.partition.log.PartitionState;
import io.verdict.server.runtime.LoopBudget;
import io.verdict.server.runtime.MemoryBudget;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One partition's share of the memory for requests. A request is charged once, from its arrival
 * until its response, in whichever queues it waits. A stalled partition leaves room for the others.
 */
public final class RequestBudget {
  /** Covers a request's objects and callbacks, and its entries in queues. */
  public static final int OVERHEAD_BYTES = 512;

  private final LoopBudget nodeBudget;
  private long usedBytes;

  private record Charge(RequestBudget budget, int sizeBytes, WriteCallback callback)
      implements WriteCallback {
    @Override
    public void onComplete(ErrorCode error, long baseOffset) {
      budget.addBytes(-sizeBytes);
      callback.onComplete(error, baseOffset);
    }

    @Override
    public long prefetchCompletion(PartitionState state) {
      return budget.usedBytes + callback.prefetchCompletion(state);
    }
  }

  public RequestBudget(LoopBudget nodeBudget) {
    this.nodeBudget = nodeBudget;
  }

  /**
   * Returns a replacement for {@code callback} that releases the request's memory, or else reports
   * OVERLOADED and returns null.
   */
  @Nullable WriteCallback admitWrite(int batchBytes, WriteCallback callback) {
    int sizeBytes = batchBytes + OVERHEAD_BYTES;
    if (getAvailableBytes() > 0) {
      addBytes(sizeBytes);
      return new Charge(this, sizeBytes, callback);
    }
    callback.onComplete(ErrorCode.OVERLOADED, WriteCallback.UNKNOWN_OFFSET);
    return null;
  }

  /** As {@link #admitWrite}, for a request without a batch or an offset. */
  public void admitRequest(Consumer<ErrorCode> callback, Consumer<Consumer<ErrorCode>> handler) {
    WriteCallback admitted = admitWrite(0, (error, unknownOffset) -> callback.accept(error));
    if (admitted != null) {
      handler.accept(error -> admitted.onComplete(error, WriteCallback.UNKNOWN_OFFSET));
    }
  }

  public long prefetchState() {
    return usedBytes;
  }

  public boolean isHalfUsed() {
    return usedBytes >= getAvailableBytes();
  }

  private long getAvailableBytes() {
    return MemoryBudget.computeFairShare(nodeBudget.getAvailableBytes(), usedBytes);
  }

  private void addBytes(long byteCount) {
    usedBytes += byteCount;
    nodeBudget.reserveBytes(byteCount);
  }
}

package io.verdict.testkit.history;

import java.nio.ByteBuffer;
import org.apache.kafka.common.utils.internals.ByteUtils;

/** Reads a block of {@link BlockEncoder}, and converts its times to the run's time axis. */
final class BlockDecoder {
  private final ByteBuffer buffer;
  private final ClockMapping clock;
  private long previousTime;
  private long previousCheckoutId;

  BlockDecoder(ByteBuffer buffer, ClockMapping clock) {
    this.buffer = buffer;
    this.clock = clock;
  }

  boolean hasRemaining() {
    return buffer.hasRemaining();
  }

  long getLong() {
    return ByteUtils.readVarlong(buffer);
  }

  int getInt() {
    return Math.toIntExact(getLong());
  }

  boolean getBoolean() {
    return getLong() != 0;
  }

  long getTime() {
    previousTime += getLong();
    return clock.toRunNanos(previousTime);
  }

  long getCheckoutId() {
    previousCheckoutId += getLong();
    return previousCheckoutId;
  }
}

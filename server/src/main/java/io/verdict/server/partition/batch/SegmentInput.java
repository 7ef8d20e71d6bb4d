package io.verdict.server.partition.batch;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Reads a buffer that may consist of many arrays. Netty would find the array again for each byte,
 * which triples the time for which a batch blocks its event loop.
 */
final class SegmentInput extends InputStream {
  /** A window is a view without a copy if each array's size is a multiple of this. */
  static final int WINDOW_BYTES = 4 << 10;

  private final ByteBuf content;
  private final int length;
  private ByteBuffer window;
  private int windowPosition;

  SegmentInput(ByteBuf content) {
    this.content = content;
    length = content.readableBytes();
    window = openWindow(0);
  }

  int getPosition() {
    return windowPosition + window.position();
  }

  @Override
  public int available() {
    return length - getPosition();
  }

  @Override
  public int read() {
    if (!window.hasRemaining()) {
      window = openWindow(getPosition());
    }
    return window.hasRemaining() ? Byte.toUnsignedInt(window.get()) : -1;
  }

  @Override
  public int read(byte[] target, int offset, int maxBytes) {
    int byteCount = Math.min(maxBytes, available());
    content.getBytes(getPosition(), target, offset, byteCount);
    skipBytes(byteCount);
    return byteCount == 0 && maxBytes > 0 ? -1 : byteCount;
  }

  /** Requires {@code byteCount} from 0 to {@link #available}. */
  void skipBytes(int byteCount) {
    if (byteCount <= window.remaining()) {
      window.position(window.position() + byteCount);
    } else {
      window = openWindow(getPosition() + byteCount);
    }
  }

  /** Returns a view of the bytes from {@code startPosition} to the current position. */
  ByteBuf sliceFrom(int startPosition) {
    return content.slice(startPosition, getPosition() - startPosition);
  }

  /** Returns a view of the field that ends at {@code endPosition}, or null for a length of -1. */
  @Nullable ByteBuf sliceField(int endPosition, int byteCount) {
    return byteCount < 0 ? null : content.slice(endPosition - byteCount, byteCount);
  }

  int readVarint() {
    try {
      return ByteUtils.readVarint(this);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  long readVarlong() {
    try {
      return ByteUtils.readVarlong(this);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private ByteBuffer openWindow(int position) {
    windowPosition = position;
    int byteCount = Math.min(WINDOW_BYTES - position % WINDOW_BYTES, length - position);
    return content.nioBuffer(position, byteCount).slice();
  }
}

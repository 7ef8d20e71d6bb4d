package io.verdict.server.partition.batch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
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
@SuppressWarnings("ByteBufferBackingArray") // It checks hasArray, and adds the offset.
final class SegmentInput extends InputStream {
  /** A window is a view without a copy if each array's size is a multiple of this. */
  static final int WINDOW_BYTES = 4 << 10;

  private static final byte[] EMPTY_WINDOW = {};

  /** Null while {@link #window} has all bytes and no view was needed. */
  private @Nullable ByteBuf content;

  private final int length;

  // The input's byte at a position below windowEnd is window[position + windowOffset].
  private byte[] window = EMPTY_WINDOW;
  private int windowOffset;
  private int windowEnd;
  private int position;

  SegmentInput(ByteBuf content) {
    this.content = content;
    length = content.readableBytes();
  }

  /** Reads {@code bytes} from {@code startIndex} on. */
  SegmentInput(byte[] bytes, int startIndex) {
    length = bytes.length - startIndex;
    window = bytes;
    windowOffset = startIndex;
    windowEnd = length;
  }

  int getPosition() {
    return position;
  }

  @Override
  public int available() {
    return length - position;
  }

  @Override
  public int read() {
    if (position >= windowEnd) {
      if (position == length) {
        return -1;
      }
      openWindow();
    }
    return Byte.toUnsignedInt(window[position++ + windowOffset]);
  }

  @Override
  public int read(byte[] target, int offset, int maxBytes) {
    int byteCount = Math.min(maxBytes, available());
    getContent().getBytes(getPosition(), target, offset, byteCount);
    skipBytes(byteCount);
    return byteCount == 0 && maxBytes > 0 ? -1 : byteCount;
  }

  /** Requires {@code byteCount} from 0 to {@link #available}. */
  void skipBytes(int byteCount) {
    position += byteCount;
  }

  /** Returns a view of the bytes from {@code startPosition} to the current position. */
  ByteBuf sliceFrom(int startPosition) {
    return getContent().slice(startPosition, getPosition() - startPosition);
  }

  /** Returns a view of the field that ends at {@code endPosition}, or null for a length of -1. */
  @Nullable ByteBuf sliceField(int endPosition, int byteCount) {
    return byteCount < 0 ? null : getContent().slice(endPosition - byteCount, byteCount);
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

  private ByteBuf getContent() {
    if (content == null) {
      content = Unpooled.wrappedBuffer(window, windowOffset, length);
    }
    return content;
  }

  private void openWindow() {
    int byteCount = Math.min(WINDOW_BYTES - position % WINDOW_BYTES, length - position);
    ByteBuffer view = getContent().nioBuffer(position, byteCount);
    if (view.hasArray()) {
      window = view.array();
      windowOffset = view.arrayOffset() + view.position() - position;
    } else {
      window = ByteBufUtil.getBytes(getContent(), position, byteCount);
      windowOffset = -position;
    }
    windowEnd = position + byteCount;
  }
}

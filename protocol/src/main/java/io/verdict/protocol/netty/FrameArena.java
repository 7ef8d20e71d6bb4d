package io.verdict.protocol.netty;

import io.verdict.protocol.codec.ByteWriter;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.MessageCodec;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * The frames that one event loop has encoded in this iteration, for all of its connections. Each
 * frame follows the offset of its connection's next one, so a connection needs no buffer.
 */
final class FrameArena {
  static final int NO_FRAME = -1;

  /** Above this size, the connections move their frames to buffers of their own. */
  private static final int MAX_BYTES = 512 << 10;

  private static final int LINK_BYTES = Integer.BYTES;
  private static final int HEADER_BYTES = LINK_BYTES + Integer.BYTES;
  private static final VarHandle FIXED_INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private final ByteWriter writer = new ByteWriter();
  private final List<NettyConnection> owners = new ArrayList<>();

  /** Returns the offset of the new frame, which has no successor. */
  int encodeFrame(Message message, int wireVersion) {
    if (writer.getSize() > MAX_BYTES) {
      clearFrames();
    }
    int offset = writer.skipBytes(HEADER_BYTES);
    MessageCodec.INSTANCE.encode(message, wireVersion, writer);
    int messageBytes = writer.getSize() - offset - HEADER_BYTES;
    linkFrames(offset, NO_FRAME);
    FIXED_INT.set(writer.getArray(), offset + LINK_BYTES, messageBytes);
    return offset;
  }

  /** Returns the size of the frame at {@code offset}, with its length prefix. */
  int getFrameBytes(int offset) {
    return Integer.BYTES + (int) FIXED_INT.get(writer.getArray(), offset + LINK_BYTES);
  }

  void linkFrames(int offset, int nextOffset) {
    FIXED_INT.set(writer.getArray(), offset, nextOffset);
  }

  /** Registers a connection whose first frame this arena has received. */
  void addOwner(NettyConnection connection) {
    owners.add(connection);
  }

  /** Copies the frame at {@code firstOffset} and its successors. */
  void copyFrames(int firstOffset, ByteBuffer target) {
    byte[] array = writer.getArray();
    for (int offset = firstOffset;
        offset != NO_FRAME;
        offset = (int) FIXED_INT.get(array, offset)) {
      target.put(array, offset + LINK_BYTES, getFrameBytes(offset));
    }
  }

  /** Empties this arena, after each connection has taken its unsent frames. */
  void clearFrames() {
    for (int index = 0; index < owners.size(); index++) {
      owners.get(index).moveFramesToSendBuffer();
    }
    owners.clear();
    writer.clear();
  }
}

package io.verdict.protocol.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.verdict.protocol.codec.Codec;
import io.verdict.protocol.codec.Tag;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.net.Peer;
import org.jspecify.annotations.Nullable;

/**
 * The first frame in each direction. A frame is a big-endian 32-bit length and that many bytes.
 *
 * <p>The initiator sends {@link #MAGIC} and a {@link Hello}, and waits for the answer. These
 * records must never change, because they negotiate the version of everything else.
 */
sealed interface Handshake {
  /** Negative, so it is not the size of a Kafka request; nor does a TLS record start with it. */
  int MAGIC = 0xD656_5244;

  int MIN_WIRE_VERSION = 1;
  int MAX_WIRE_VERSION = 1;
  int MAX_FRAME_BYTES = 4096;

  Codec<Handshake> CODEC = Codec.of(Handshake.class);

  @Tag(0)
  record Hello(int minWireVersion, int maxWireVersion, Endpoint endpoint, int groupId)
      implements Handshake {}

  @Tag(1)
  record Acceptance(int wireVersion, Endpoint endpoint) implements Handshake {}

  @Tag(2)
  record Rejection(String reason) implements Handshake {}

  /** The sender's end of the connection. */
  record Endpoint(@Nullable NodeIdentity node, int loopIndex, int loopCount) {
    public Endpoint {
      if (loopIndex < 0 || loopIndex >= loopCount) {
        throw new IllegalArgumentException("loopIndex=" + loopIndex + ", loopCount=" + loopCount);
      }
    }

    Peer createPeer() {
      return new Peer(node, Peer.ANONYMOUS, loopIndex, loopCount);
    }
  }

  default ByteBuf encodeFrame() {
    byte[] bytes = CODEC.encode(this);
    ByteBuf frame = Unpooled.buffer();
    if (this instanceof Hello) {
      frame.writeInt(MAGIC);
    }
    return frame.writeInt(bytes.length).writeBytes(bytes);
  }
}

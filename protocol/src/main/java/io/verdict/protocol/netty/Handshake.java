package io.verdict.protocol.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.verdict.protocol.codec.Codec;
import io.verdict.protocol.codec.Tag;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.net.Versions;
import org.jspecify.annotations.Nullable;

/**
 * The first frames in each direction. A frame is a big-endian 32-bit length and that many bytes.
 *
 * <p>The initiator sends two {@link ScramToken}s if it logs in with a password, then a {@link
 * Hello}. It precedes each with {@link #MAGIC} and waits for the answer. These records must never
 * change, because they negotiate the version of everything else.
 */
sealed interface Handshake {
  /** Negative, so it is not the size of a Kafka request; nor does a TLS record start with it. */
  int MAGIC = 0xD656_5244;

  int MIN_WIRE_VERSION = Versions.OLDEST;
  int MAX_WIRE_VERSION = Versions.LATEST;
  int MAX_FRAME_BYTES = 4096;

  Codec<Handshake> CODEC = Codec.of(Handshake.class);

  @Tag(0)
  record Hello(int minWireVersion, int maxWireVersion, Endpoint endpoint, int groupId)
      implements Handshake {
    int getCommonWireVersion() {
      return Math.min(maxWireVersion, MAX_WIRE_VERSION);
    }
  }

  @Tag(1)
  record Acceptance(int wireVersion, Endpoint endpoint) implements Handshake {}

  @Tag(2)
  record Rejection(String reason) implements Handshake {}

  @Tag(3)
  record ScramToken(String mechanism, byte[] token) implements Handshake {}

  @Tag(4)
  record ScramChallenge(byte[] token) implements Handshake {}

  /** The sender's end of the connection. */
  record Endpoint(@Nullable NodeIdentity node, int loopIndex, int loopCount) {
    public Endpoint {
      if (loopIndex < 0 || loopIndex >= loopCount) {
        throw new IllegalArgumentException("loopIndex=" + loopIndex + ", loopCount=" + loopCount);
      }
    }

    Peer createPeer(@Nullable String principal, int wireVersion) {
      return new Peer(
          node, principal == null ? Peer.ANONYMOUS : principal, loopIndex, loopCount, wireVersion);
    }
  }

  default ByteBuf encodeFrame() {
    byte[] bytes = CODEC.encode(this);
    ByteBuf frame = Unpooled.buffer();
    if (this instanceof Hello || this instanceof ScramToken) {
      frame.writeInt(MAGIC);
    }
    return frame.writeInt(bytes.length).writeBytes(bytes);
  }
}

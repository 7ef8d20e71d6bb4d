package io.verdict.protocol.net;

import io.verdict.protocol.message.Message;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The limits and checks that the real and the simulated transport share. */
public final class TransportRules {
  /** A connection that has not completed its handshake within this time is closed. */
  public static final long HANDSHAKE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Above this many unsent bytes, {@link Connection#isWritable} is false. */
  public static final int HIGH_WATERMARK_BYTES = 2 << 20;

  /** Above this many unsent bytes, the connection is closed. */
  public static final int MAX_UNSENT_BYTES = 64 << 20;

  /** After this, a second attempt beside a silent one tries another IP address of its host name. */
  public static final long NEXT_ADDRESS_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A node reports progress at this interval while a client's input ends within a message. */
  public static final long PROGRESS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Exceeds the largest metadata snapshot that the count limits of release 0.4 allowed. */
  private static final int MAX_V5_MESSAGE_BYTES = 48 << 20;

  private TransportRules() {}

  /** Returns why {@code remote} must not connect to {@code local}, or null if it may. */
  public static @Nullable String findIdentityConflict(
      @Nullable NodeIdentity local, @Nullable NodeIdentity remote) {
    if (local == null
        || remote == null
        || local.clusterId().equals(NodeIdentity.UNKNOWN_CLUSTER_ID)
        || remote.clusterId().equals(NodeIdentity.UNKNOWN_CLUSTER_ID)
        || local.clusterId().equals(remote.clusterId())) {
      return null;
    }
    return "Node %d belongs to cluster %s, but node %d belongs to cluster %s"
        .formatted(local.nodeId(), local.clusterId(), remote.nodeId(), remote.clusterId());
  }

  public static boolean isPermitted(Peer sender, Message message) {
    return sender.node() != null || !(message instanceof Message.NodeOnly);
  }

  public static int getMaxMessageBytes(int wireVersion) {
    return wireVersion >= Versions.V5 ? MAX_V5_MESSAGE_BYTES : Network.MAX_MESSAGE_BYTES;
  }

  /** Returns why {@code message} of {@code byteCount} bytes cannot be sent, or null if it can. */
  public static @Nullable String findSizeDefect(Message message, int byteCount, int wireVersion) {
    int maxBytes = getMaxMessageBytes(wireVersion);
    return byteCount <= maxBytes
        ? null
        : "%s has %d bytes, above the limit of %d at wire version %d"
            .formatted(message.getClass().getSimpleName(), byteCount, maxBytes, wireVersion);
  }
}

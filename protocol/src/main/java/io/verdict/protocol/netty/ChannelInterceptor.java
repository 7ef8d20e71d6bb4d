package io.verdict.protocol.netty;

import io.netty.channel.Channel;
import io.verdict.protocol.net.NodeIdentity;
import org.jspecify.annotations.Nullable;

/** May add handlers to each channel, native or Kafka, once its remote end is known. */
@FunctionalInterface
public interface ChannelInterceptor {
  /** Called on {@code loop}, which owns the channel; {@code remoteNode} is null for a client. */
  void interceptChannel(Channel channel, @Nullable NodeIdentity remoteNode, NettyLoop loop);
}

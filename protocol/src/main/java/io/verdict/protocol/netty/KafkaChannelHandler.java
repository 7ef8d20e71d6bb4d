package io.verdict.protocol.netty;

import io.netty.channel.Channel;

/** Takes over the accepted channels that do not start with the native protocol's magic number. */
@FunctionalInterface
public interface KafkaChannelHandler {
  /**
   * Appends handlers to the pipeline of {@code channel}, which then receive its bytes from the
   * first one on. Called on {@code loop}, which owns the channel. The channel is already active.
   */
  void acceptChannel(Channel channel, int loopIndex, NettyLoop loop);
}

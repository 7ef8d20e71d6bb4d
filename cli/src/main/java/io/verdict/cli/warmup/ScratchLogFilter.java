package io.verdict.cli.warmup;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import org.jspecify.annotations.Nullable;
import org.slf4j.Marker;

/** Drops the messages of a {@link ScratchCluster}, which would pass for those of the node. */
public final class ScratchLogFilter extends TurboFilter {
  static final String THREAD_NAME_PREFIX = "warm-up";

  @Override
  public FilterReply decide(
      @Nullable Marker marker,
      Logger logger,
      Level level,
      @Nullable String format,
      Object @Nullable [] arguments,
      @Nullable Throwable failure) {
    return Thread.currentThread().getName().startsWith(THREAD_NAME_PREFIX)
        ? FilterReply.DENY
        : FilterReply.NEUTRAL;
  }
}

package io.verdict.server.http;

import com.google.common.primitives.Ints;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.concurrent.Semaphore;

/** Collects one connection's request bodies, within a memory budget that all connections share. */
final class BodyAggregator extends HttpObjectAggregator {
  private static final int MAX_COMMIT_BODY_BYTES = 8 << 20;

  /** The limit of the other paths. Bodies up to this size need no budget, so none starves them. */
  private static final int SMALL_BODY_BYTES = 8 << 10;

  private final Semaphore budget;
  private int maxBodyBytes;
  private int receivedBytes;
  private int chargedBytes;

  BodyAggregator(Semaphore budget) {
    super(MAX_COMMIT_BODY_BYTES, true);
    this.budget = budget;
  }

  /** Parsing and serializing take about four times a body's size. */
  static Semaphore createBudget() {
    return new Semaphore(
        Math.max(MAX_COMMIT_BODY_BYTES, Ints.saturatedCast(Runtime.getRuntime().maxMemory() / 32)));
  }

  @Override
  protected boolean isContentLengthInvalid(HttpMessage start, int maxContentLength) {
    return super.isContentLengthInvalid(start, maxBodyBytes);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    if (message instanceof HttpRequest request) {
      maxBodyBytes =
          request.uri().startsWith(Request.COMMIT_PATH) ? MAX_COMMIT_BODY_BYTES : SMALL_BODY_BYTES;
      receivedBytes = 0;
    }
    if (message instanceof HttpContent content) {
      receivedBytes =
          Math.min(MAX_COMMIT_BODY_BYTES, receivedBytes + content.content().readableBytes());
      int missingBytes = Math.max(0, receivedBytes - SMALL_BODY_BYTES - chargedBytes);
      if (receivedBytes > maxBodyBytes || !budget.tryAcquire(missingBytes)) {
        content.release();
        throw new IOException("The body exceeds its limit, or the memory for request bodies");
      }
      chargedBytes += missingBytes;
    }
    // After a dropped part, the rest of a body must not be taken for a whole one.
    if (context.channel().isActive()) {
      super.channelRead(context, message);
    } else {
      ReferenceCountUtil.release(message);
    }
  }

  /** Returns the budget of the body that has just been collected, which the caller releases. */
  int takeChargedBytes() {
    int byteCount = chargedBytes;
    chargedBytes = 0;
    return byteCount;
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) throws Exception {
    budget.release(takeChargedBytes());
    super.handlerRemoved(context);
  }
}

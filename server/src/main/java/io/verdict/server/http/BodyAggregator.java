package io.verdict.server.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.FullHttpMessage;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Collects one connection's request bodies, within a memory budget that all connections share. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write ends the connection.
final class BodyAggregator extends HttpObjectAggregator {
  static final int MAX_COMMIT_BODY_BYTES = 8 << 20;

  /** The limit of the other paths. Bodies up to this size need no budget, so none starves them. */
  static final int SMALL_BODY_BYTES = 8 << 10;

  private final BodyBudget budget;
  private final BooleanSupplier isRequestPending;
  private BodyBudget.Reservation reservation;
  private int maxBodyBytes;
  private int receivedBytes;

  /**
   * A copy of the parts so far, or null while they are discarded. Netty would keep the parts, and
   * each would retain a whole input buffer.
   */
  private @Nullable ByteArrayOutputStream body;

  BodyAggregator(BodyBudget budget, BooleanSupplier isRequestPending) {
    super(MAX_COMMIT_BODY_BYTES, true);
    this.budget = budget;
    this.isRequestPending = isRequestPending;
    reservation = budget.createReservation();
  }

  @Override
  protected boolean isContentLengthInvalid(HttpMessage start, int maxContentLength) {
    return start.decoderResult().isSuccess() && super.isContentLengthInvalid(start, maxBodyBytes);
  }

  @Override
  protected @Nullable Object newContinueResponse(
      HttpMessage start, int maxContentLength, ChannelPipeline pipeline) {
    // Netty answers other expectations with 417, which would deny a commit that a copy has made.
    if (!HttpUtil.is100ContinueExpected(start)) {
      return null;
    }
    return isContentLengthInvalid(start, maxContentLength)
        ? refuseOversizedBody((HttpRequest) start)
        : super.newContinueResponse(start, maxContentLength, pipeline);
  }

  @Override
  protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage oversized) {
    FullHttpResponse response = refuseOversizedBody((HttpRequest) oversized);
    // A body of known length is discarded, so that its sender gets to read the response.
    HttpUtil.setKeepAlive(response, !(oversized instanceof FullHttpMessage));
    context.writeAndFlush(response);
  }

  private FullHttpResponse refuseOversizedBody(HttpRequest request) {
    body = null;
    takeReservation().releaseMemory();
    HttpError error =
        new HttpError(413, "LIMIT_EXCEEDED", "The body exceeds " + maxBodyBytes + " bytes");
    if (maxBodyBytes == MAX_COMMIT_BODY_BYTES) {
      error = error.markMalformed();
    } else if (RequestTargets.mayBeCommit(request)) {
      error = HttpError.createUnknownPath();
    }
    return error.toResponse().toNettyResponse();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    try {
      // After a dropped part, the rest of a body must not be taken for a whole one.
      if (context.channel().isActive()) {
        readPart(context, message);
      }
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  private void readPart(ChannelHandlerContext context, Object message) throws Exception {
    if (message instanceof HttpRequest request) {
      // Netty answers some heads at once, which the client would take for the earlier response.
      if (isRequestPending.getAsBoolean() || !context.channel().isWritable()) {
        throw new IOException("The client pipelines requests");
      }
      RequestTargets.convertToOriginForm(request);
      maxBodyBytes =
          RequestTargets.getPath(request.uri()).equals(RequestTargets.COMMIT_PATH)
              ? MAX_COMMIT_BODY_BYTES
              : SMALL_BODY_BYTES;
      receivedBytes = 0;
      body = new ByteArrayOutputStream();
      super.channelRead(context, ReferenceCountUtil.retain(request));
    } else if (message instanceof HttpContent content) {
      int partBytes = content.content().readableBytes();
      receivedBytes = Math.min(MAX_COMMIT_BODY_BYTES, receivedBytes + partBytes);
      if (receivedBytes > maxBodyBytes || (body != null && !reservation.growTo(receivedBytes))) {
        throw new IOException("The body exceeds its limit, or the memory for request bodies");
      }
      if (body != null) {
        content.content().readBytes(body, partBytes);
        if (content instanceof LastHttpContent || body.size() > MAX_COMMIT_BODY_BYTES) {
          HttpContent whole = content.replace(Unpooled.wrappedBuffer(body.toByteArray()));
          whole.setDecoderResult(content.decoderResult());
          body = null;
          super.channelRead(context, whole);
        }
      }
    }
  }

  /** Returns the memory of the body that has just been collected, which the caller releases. */
  BodyBudget.Reservation takeReservation() {
    BodyBudget.Reservation taken = reservation;
    reservation = budget.createReservation();
    return taken;
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) throws Exception {
    reservation.releaseMemory();
    super.handlerRemoved(context);
  }
}

package io.verdict.client.internal.producer;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.opentelemetry.api.GlobalOpenTelemetry;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.propagation.W3CTraceContextPropagator;
import io.opentelemetry.context.Context;
import io.verdict.client.Outcome;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeaders;

/**
 * Continues the calling thread's OpenTelemetry trace. Outside a trace it does not touch {@link
 * GlobalOpenTelemetry}, whose first use would keep the application from setting it.
 */
public final class Tracing {
  private static final String PARENT_HEADER = "traceparent";

  private Tracing() {}

  /** Returns a copy, because the application may send its record again in another trace. */
  static Headers addTraceContext(Headers headers) {
    if (!Span.current().getSpanContext().isValid() || headers.lastHeader(PARENT_HEADER) != null) {
      return headers;
    }
    Headers copy = new RecordHeaders(headers.toArray());
    W3CTraceContextPropagator.getInstance()
        .inject(
            Context.current(),
            copy,
            (unused, name, value) -> copy.add(name, value.getBytes(US_ASCII)));
    return copy;
  }

  /** Emits a span from now until {@code outcome} completes. */
  @SuppressWarnings("FutureReturnValueIgnored") // The span's end has no result.
  public static void traceCommit(CompletableFuture<Outcome> outcome) {
    if (Span.current().getSpanContext().isValid()) {
      Span span =
          GlobalOpenTelemetry.getTracer("io.verdict.client")
              .spanBuilder("verdict commit")
              .startSpan();
      outcome.whenComplete(
          (result, cancellation) -> {
            if (cancellation == null) {
              addOutcome(span, result);
            }
            span.end();
          });
    }
  }

  private static Span addOutcome(Span span, Outcome outcome) {
    return outcome.match(
        committed ->
            span.setAttribute("verdict.outcome", "COMMITTED")
                .setAttribute("verdict.handle", committed.handle().toString())
                .setAttribute("verdict.duplicate", committed.duplicate()),
        aborted ->
            span.setAttribute("verdict.outcome", "ABORTED")
                .setAttribute("verdict.handle", aborted.handle().toString())
                .setAttribute("verdict.reason", aborted.reason().name())
                .setStatus(StatusCode.ERROR, aborted.detail()),
        unknown ->
            span.setAttribute("verdict.outcome", "UNKNOWN")
                .setAttribute("verdict.handle", unknown.handle().toString())
                .setAttribute("verdict.reason", unknown.reason().name())
                .setStatus(StatusCode.ERROR, unknown.detail()));
  }
}

package io.verdict.server.http;

import io.netty.handler.codec.http.HttpHeaders;
import io.opentelemetry.api.trace.propagation.W3CTraceContextPropagator;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.propagation.TextMapGetter;
import org.jspecify.annotations.Nullable;

/** Reads a request's W3C trace context. As that standard requires, an invalid one is ignored. */
final class TraceHeaders implements TextMapGetter<HttpHeaders> {
  private static final W3CTraceContextPropagator PROPAGATOR =
      W3CTraceContextPropagator.getInstance();

  static Context extractContext(HttpHeaders headers) {
    return PROPAGATOR.extract(Context.root(), headers, new TraceHeaders());
  }

  /** Returns about how many bytes the context adds to each record. */
  static int countBytes(HttpHeaders headers) {
    return PROPAGATOR.fields().stream()
        .flatMap(name -> headers.getAll(name).stream())
        .mapToInt(String::length)
        .sum();
  }

  @Override
  public Iterable<String> keys(HttpHeaders headers) {
    return headers.names();
  }

  @Override
  public @Nullable String get(@Nullable HttpHeaders headers, String name) {
    return headers == null || !headers.contains(name)
        ? null
        : String.join(",", headers.getAll(name));
  }
}

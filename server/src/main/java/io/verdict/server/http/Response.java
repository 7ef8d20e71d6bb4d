package io.verdict.server.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.io.Resources;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;

/** A complete response. */
record Response(int statusCode, String contentType, String body, Map<String, String> headers) {
  static final String JSON_TYPE = "application/json";
  static final ObjectMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .defaultPropertyInclusion(
              JsonInclude.Value.construct(
                  JsonInclude.Include.NON_NULL, JsonInclude.Include.NON_NULL))
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:;"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

  Response(int statusCode, String contentType, String body) {
    this(statusCode, contentType, body, Map.of());
  }

  static Response createJson(int statusCode, Object value) {
    try {
      return new Response(statusCode, JSON_TYPE, JSON.writeValueAsString(value) + "\n");
    } catch (JsonProcessingException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  static Response readResource(String name, String contentType) {
    try {
      return new Response(
          200,
          contentType,
          Resources.toString(Resources.getResource(Response.class, name), StandardCharsets.UTF_8));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  Response withHeaders(Map<String, String> newHeaders) {
    return new Response(statusCode, contentType, body, newHeaders);
  }

  FullHttpResponse toNettyResponse() {
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(statusCode),
            Unpooled.wrappedBuffer(body.getBytes(StandardCharsets.UTF_8)));
    response
        .headers()
        .set("Content-Type", contentType + "; charset=utf-8")
        .set("Content-Length", response.content().readableBytes())
        .set("Cache-Control", "no-store")
        .set("Content-Security-Policy", CONTENT_SECURITY_POLICY)
        .set("Cross-Origin-Resource-Policy", "same-origin")
        .set("X-Content-Type-Options", "nosniff");
    headers.forEach(response.headers()::set);
    if (statusCode == 401) {
      response.headers().set("WWW-Authenticate", "Basic realm=\"Verdict\", charset=\"UTF-8\"");
    }
    return response;
  }
}

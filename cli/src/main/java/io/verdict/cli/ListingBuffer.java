package io.verdict.cli;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;

/**
 * Reads a whole listing before the SDK parses it, since the SDK retries no failure of its parser.
 */
final class ListingBuffer implements ExecutionInterceptor {
  @Override
  public Optional<InputStream> modifyHttpResponseContent(
      Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
    return context
        .responseBody()
        .map(body -> context.request() instanceof ListObjectsV2Request ? bufferBody(body) : body);
  }

  private static InputStream bufferBody(InputStream body) {
    try (body) {
      return new ByteArrayInputStream(body.readAllBytes());
    } catch (IOException failure) {
      throw RetryableException.create("Cannot read a listing: " + failure.getMessage(), failure);
    }
  }
}

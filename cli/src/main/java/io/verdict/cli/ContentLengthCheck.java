package io.verdict.cli;

import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;

/**
 * Fails a response whose body ends before its Content-Length, so that the SDK repeats the request.
 * Before JDK 24, HttpURLConnection reports such a body as complete (JDK-8335135).
 */
final class ContentLengthCheck implements ExecutionInterceptor {
  @Override
  public Optional<InputStream> modifyHttpResponseContent(
      Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
    Optional<String> length = context.httpResponse().firstMatchingHeader("Content-Length");
    return context
        .responseBody()
        .map(body -> length.isEmpty() ? body : new CheckedBody(body, Long.parseLong(length.get())));
  }

  private static final class CheckedBody extends InputStream {
    private final InputStream body;
    private long remainingBytes;

    CheckedBody(InputStream body, long contentLength) {
      this.body = body;
      remainingBytes = contentLength;
    }

    @Override
    public int read() throws IOException {
      byte[] next = readNBytes(1);
      return next.length == 0 ? -1 : Byte.toUnsignedInt(next[0]);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      int readBytes = body.read(buffer, offset, length);
      if (readBytes < 0 && remainingBytes > 0) {
        throw RetryableException.create(
            "The connection closed %d bytes before the end of a response"
                .formatted(remainingBytes));
      }
      remainingBytes -= Math.max(0, readBytes);
      return readBytes;
    }

    @Override
    public void close() throws IOException {
      body.close();
    }
  }
}

package io.verdict.server.http;

import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;

/** Limits the fields of a request, because a field of 4 bytes takes over 100 bytes of heap. */
record LimitedHeadersFactory(DefaultHttpHeadersFactory delegate) implements HttpHeadersFactory {
  private static final int MAX_FIELD_COUNT = 200;

  static final class TooManyFieldsException extends RuntimeException {
    private static final long serialVersionUID = 1;

    TooManyFieldsException() {
      super("The request has more than " + MAX_FIELD_COUNT + " header fields");
    }
  }

  @Override
  public HttpHeaders newHeaders() {
    int[] fieldCount = {0};
    return delegate
        .withNameValidator(
            name -> {
              if (++fieldCount[0] > MAX_FIELD_COUNT) {
                throw new TooManyFieldsException();
              }
              delegate.getNameValidator().validateName(name);
            })
        .newHeaders();
  }

  @Override
  public HttpHeaders newEmptyHeaders() {
    return newHeaders();
  }
}

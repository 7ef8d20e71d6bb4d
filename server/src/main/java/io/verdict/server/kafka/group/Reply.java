package io.verdict.server.kafka.group;

import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;

/**
 * The destination of one response, which is sent exactly once.
 *
 * @param errorFactory builds the response that carries an error; it may run on any event loop
 */
public record Reply<T>(Consumer<T> sink, Function<ApiError, T> errorFactory) {
  public void sendResult(T result) {
    sink.accept(result);
  }

  public void sendError(ApiError error) {
    sink.accept(errorFactory.apply(error));
  }

  public void sendError(Errors error) {
    sendError(new ApiError(error, null));
  }
}

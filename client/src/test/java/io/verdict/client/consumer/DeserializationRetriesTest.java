package io.verdict.client.consumer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.time.Duration;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.NetworkException;
import org.apache.kafka.common.errors.RecordDeserializationException;
import org.apache.kafka.common.errors.RecordDeserializationException.DeserializationExceptionOrigin;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeserializationRetriesTest {
  private long nowNanos;
  private long recordTimestamp;
  private final DeserializationRetries retries = new DeserializationRetries(() -> nowNanos);

  @ParameterizedTest
  @CsvSource({"400, false", "401, true", "403, true", "404, false", "429, true", "503, true"})
  void retriesOnlyATemporaryHttpStatus(int status, boolean expectedRetry) throws IOException {
    HttpServer registry =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    registry.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(status, -1);
          exchange.close();
        });
    registry.start();
    try {
      URI schema = URI.create("http://127.0.0.1:" + registry.getAddress().getPort() + "/schemas/1");
      IOException failure = catchIOException(() -> schema.toURL().openStream().close());

      assertThat(failure).isNotNull();
      assertThat(shouldRetry(0, failure)).isEqualTo(expectedRetry);
    } finally {
      registry.stop(0);
    }
  }

  @Test
  void retriesEachRecordsNetworkErrorForFiveMinutes() {
    assertThat(shouldRetry(0, new UnknownHostException())).isTrue();
    nowNanos += Duration.ofMinutes(5).toNanos() - 1;
    assertThat(shouldRetry(0, new UnknownHostException())).isTrue();
    nowNanos++;

    assertThat(shouldRetry(0, new UnknownHostException())).isFalse();
    assertThat(shouldRetry(1, new UnknownHostException())).isTrue();
  }

  @Test
  void retriesARetriableExceptionWithoutATimeout() {
    assertThat(shouldRetry(0, new NetworkException())).isTrue();
    nowNanos += Duration.ofDays(1).toNanos();

    assertThat(shouldRetry(0, new NetworkException())).isTrue();
  }

  @Test
  void retriesARecordThatReusesAnOffset() {
    assertThat(shouldRetry(0, new UnknownHostException())).isTrue();
    nowNanos += Duration.ofMinutes(5).toNanos();
    recordTimestamp++;
    assertThat(shouldRetry(0, new UnknownHostException())).isTrue();
  }

  @Test
  void retriesAnInterruptWithoutATimeout() {
    assertThat(shouldRetry(0, new IllegalStateException(new InterruptedException()))).isTrue();
    nowNanos += Duration.ofDays(1).toNanos();
    assertThat(shouldRetry(0, new InterruptedException())).isTrue();
  }

  private boolean shouldRetry(long offset, Exception cause) {
    return retries.shouldRetry(
        new RecordDeserializationException(
            DeserializationExceptionOrigin.VALUE,
            new TopicPartition("orders", 0),
            offset,
            recordTimestamp,
            TimestampType.CREATE_TIME,
            null,
            null,
            new RecordHeaders(),
            "Injected",
            cause));
  }
}

package io.verdict.protocol.metadata;

import org.jspecify.annotations.Nullable;

/** The clients to which a quota applies, as in Kafka. A null part does not restrict them. */
public record QuotaEntity(@Nullable Selector user, @Nullable Selector clientId) {
  public static final String PRODUCER_BYTE_RATE = "producer_byte_rate";
  public static final String CONSUMER_BYTE_RATE = "consumer_byte_rate";
  public static final int MAX_NAME_LENGTH = 255;

  /** One name or, if that is null, each name separately. */
  public record Selector(@Nullable String name) {
    public static final Selector DEFAULT = new Selector(null);
  }
}

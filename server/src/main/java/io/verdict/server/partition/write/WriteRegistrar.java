package io.verdict.server.partition.write;

import io.verdict.protocol.ErrorCode;
import java.util.function.Consumer;

/** Registers a new batch of a Kafka transaction with its shard, before the batch is appended. */
@FunctionalInterface
public interface WriteRegistrar {
  /**
   * Gives {@code callback} NONE if the transaction is still undecided, or else the batch's refusal.
   * The callbacks of one transaction must run in call order.
   */
  void registerWrite(Consumer<ErrorCode> callback);
}

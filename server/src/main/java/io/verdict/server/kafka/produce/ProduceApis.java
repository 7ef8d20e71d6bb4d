package io.verdict.server.kafka.produce;

import io.verdict.server.kafka.connection.KafkaLoop;
import org.apache.kafka.common.protocol.ApiKeys;

/** The versions that this package serves. */
public final class ProduceApis {
  private ProduceApis() {}

  public static void registerHandlers(KafkaLoop loop) {
    loop.registerHandler(ApiKeys.PRODUCE, 3, 13, new ProduceHandler(loop));
    loop.registerHandler(ApiKeys.INIT_PRODUCER_ID, 0, 5, new InitProducerIdHandler(loop));
    loop.registerHandler(ApiKeys.END_TXN, 4, 5, new EndTxnHandler(loop));
  }
}

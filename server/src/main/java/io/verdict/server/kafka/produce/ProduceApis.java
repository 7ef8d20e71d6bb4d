package io.verdict.server.kafka.produce;

import io.verdict.server.kafka.connection.ApiHandler;
import io.verdict.server.kafka.connection.KafkaLoop;
import io.verdict.server.kafka.proxy.ProxyForwarder;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.protocol.ApiKeys;

/** The versions that this package serves. */
public final class ProduceApis {
  private ProduceApis() {}

  public static void registerHandlers(KafkaLoop loop, ProxyForwarder proxy) {
    loop.registerHandler(ApiKeys.PRODUCE, 3, 13, new ProduceHandler(loop, proxy));
    loop.registerHandler(ApiKeys.INIT_PRODUCER_ID, 0, 5, new InitProducerIdHandler(loop));
    TransactionV1Handler protocolV1 = new TransactionV1Handler(loop);
    ApiHandler<AddPartitionsToTxnRequestData> addPartitions = protocolV1::addPartitions;
    ApiHandler<AddOffsetsToTxnRequestData> addOffsets = protocolV1::addOffsets;
    loop.registerHandler(ApiKeys.ADD_PARTITIONS_TO_TXN, 0, 0, addPartitions);
    loop.registerHandler(ApiKeys.ADD_OFFSETS_TO_TXN, 0, 0, addOffsets);
    loop.registerHandler(ApiKeys.END_TXN, 1, 5, new EndTxnHandler(loop, protocolV1));
  }
}

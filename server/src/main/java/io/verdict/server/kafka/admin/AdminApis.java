package io.verdict.server.kafka.admin;

import io.verdict.server.kafka.connection.KafkaLoop;
import io.verdict.server.kafka.proxy.ProxyForwarder;
import org.apache.kafka.common.protocol.ApiKeys;

/** The versions that this package serves. */
public final class AdminApis {
  private AdminApis() {}

  public static void registerHandlers(KafkaLoop loop, ProxyForwarder proxy) {
    AclHandler.registerHandlers(loop);
    QuotaHandler.registerHandlers(loop);
    ScramUserHandler.registerHandlers(loop);
    loop.registerHandler(ApiKeys.CREATE_TOPICS, 2, 7, new CreateTopicsHandler(loop));
    loop.registerHandler(ApiKeys.DELETE_TOPICS, 1, 5, new DeleteTopicsHandler());
    loop.registerHandler(ApiKeys.CREATE_PARTITIONS, 0, 3, new CreatePartitionsHandler());
    loop.registerHandler(ApiKeys.DESCRIBE_CONFIGS, 1, 4, new DescribeConfigsHandler(loop));
    loop.registerHandler(
        ApiKeys.INCREMENTAL_ALTER_CONFIGS, 0, 1, new IncrementalAlterConfigsHandler(loop));
    loop.registerHandler(
        ApiKeys.ALTER_PARTITION_REASSIGNMENTS, 0, 0, new AlterPartitionReassignmentsHandler(loop));
    loop.registerHandler(
        ApiKeys.LIST_PARTITION_REASSIGNMENTS, 0, 0, new ListPartitionReassignmentsHandler(loop));
    loop.registerHandler(
        ApiKeys.DESCRIBE_TRANSACTIONS, 0, 0, new DescribeTransactionsHandler(loop));
    loop.registerHandler(ApiKeys.LIST_TRANSACTIONS, 0, 0, new ListTransactionsHandler(loop));
    loop.registerHandler(ApiKeys.DELETE_RECORDS, 0, 2, new DeleteRecordsHandler(loop, proxy));
    loop.registerHandler(ApiKeys.DESCRIBE_PRODUCERS, 0, 0, new DescribeProducersHandler(loop));
  }
}

package io.verdict.server.kafka.metadata;

import io.verdict.server.kafka.common.FailoverQueue;
import io.verdict.server.kafka.connection.KafkaLoop;
import org.apache.kafka.common.protocol.ApiKeys;

/** The versions that this package serves. */
public final class MetadataApis {
  private MetadataApis() {}

  public static void registerHandlers(KafkaLoop loop, FailoverQueue failovers) {
    loop.registerHandler(ApiKeys.METADATA, 0, 13, new MetadataHandler(loop, failovers));
    loop.registerHandler(ApiKeys.FIND_COORDINATOR, 0, 6, new FindCoordinatorHandler(loop));
    loop.registerHandler(ApiKeys.DESCRIBE_CLUSTER, 0, 2, new DescribeClusterHandler(loop));
  }
}

package io.verdict.server.kafka.connection;

import static io.verdict.protocol.security.Operation.ALTER;
import static io.verdict.protocol.security.Operation.ALTER_CONFIGS;
import static io.verdict.protocol.security.Operation.CREATE;
import static io.verdict.protocol.security.Operation.DELETE;
import static io.verdict.protocol.security.Operation.DESCRIBE;
import static io.verdict.protocol.security.Operation.DESCRIBE_CONFIGS;
import static io.verdict.protocol.security.Operation.READ;
import static io.verdict.protocol.security.Operation.WRITE;

import io.verdict.protocol.security.Operation;
import io.verdict.protocol.security.ResourceType;
import java.util.Arrays;
import java.util.stream.Collectors;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.utils.Utils;

/** Encodes what a client may do with a resource, as the bit field of Kafka's descriptions. */
public final class AuthorizedOperations {
  private AuthorizedOperations() {}

  public static int encodeForCluster(KafkaRequest request) {
    return encodeOperations(
        request,
        ResourceType.CLUSTER,
        ResourceType.CLUSTER_NAME,
        CREATE,
        ALTER,
        DESCRIBE,
        DESCRIBE_CONFIGS,
        ALTER_CONFIGS);
  }

  public static int encodeForTopic(KafkaRequest request, String topicName) {
    return encodeOperations(
        request,
        ResourceType.TOPIC,
        topicName,
        READ,
        WRITE,
        CREATE,
        DELETE,
        ALTER,
        DESCRIBE,
        DESCRIBE_CONFIGS,
        ALTER_CONFIGS);
  }

  public static int encodeForGroup(KafkaRequest request, String consumerGroupId) {
    return encodeOperations(request, ResourceType.GROUP, consumerGroupId, READ, DESCRIBE, DELETE);
  }

  private static int encodeOperations(
      KafkaRequest request, ResourceType type, String name, Operation... operations) {
    return Utils.to32BitField(
        Arrays.stream(operations)
            .filter(operation -> request.isAllowed(operation, type, name))
            .map(operation -> AclOperation.valueOf(operation.name()).code())
            .collect(Collectors.toSet()));
  }
}

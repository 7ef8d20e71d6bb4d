package io.verdict.server.kafka.connection;

import static io.verdict.protocol.security.Operation.ALTER;
import static io.verdict.protocol.security.Operation.ALTER_CONFIGS;
import static io.verdict.protocol.security.Operation.CREATE;
import static io.verdict.protocol.security.Operation.DELETE;
import static io.verdict.protocol.security.Operation.DESCRIBE;
import static io.verdict.protocol.security.Operation.DESCRIBE_CONFIGS;
import static io.verdict.protocol.security.Operation.READ;
import static io.verdict.protocol.security.Operation.WRITE;
import static io.verdict.protocol.security.ResourceType.CLUSTER;
import static io.verdict.protocol.security.ResourceType.CLUSTER_NAME;
import static io.verdict.protocol.security.ResourceType.GROUP;
import static io.verdict.protocol.security.ResourceType.TOPIC;
import static io.verdict.protocol.security.ResourceType.TRANSACTIONAL_ID;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.security.Operation;
import io.verdict.protocol.security.ResourceType;
import io.verdict.server.security.Authorizer;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;

/** The permission that each Kafka API needs. {@link RequestDenial} answers a denial. */
public final class RequestGuard {
  private static final Map<ApiKeys, BiFunction<RequestGuard, ApiMessage, Errors>> RULES =
      new EnumMap<>(ApiKeys.class);

  static {
    // These reveal the nodes only.
    admitRequests(
        ApiKeys.API_VERSIONS,
        ApiKeys.SASL_HANDSHAKE,
        ApiKeys.SASL_AUTHENTICATE,
        ApiKeys.DESCRIBE_CLUSTER);
    // Their handlers authorize each topic, group or transactional id.
    admitRequests(ApiKeys.METADATA, ApiKeys.PRODUCE, ApiKeys.FETCH, ApiKeys.LIST_TRANSACTIONS);
    admitRequests(
        ApiKeys.JOIN_GROUP,
        ApiKeys.SYNC_GROUP,
        ApiKeys.HEARTBEAT,
        ApiKeys.LEAVE_GROUP,
        ApiKeys.CONSUMER_GROUP_HEARTBEAT,
        ApiKeys.OFFSET_COMMIT,
        ApiKeys.OFFSET_FETCH,
        ApiKeys.OFFSET_DELETE,
        ApiKeys.TXN_OFFSET_COMMIT,
        ApiKeys.LIST_GROUPS,
        ApiKeys.DESCRIBE_GROUPS,
        ApiKeys.CONSUMER_GROUP_DESCRIBE,
        ApiKeys.DELETE_GROUPS);
    addClusterRule(
        ALTER,
        ApiKeys.ALTER_PARTITION_REASSIGNMENTS,
        ApiKeys.CREATE_ACLS,
        ApiKeys.DELETE_ACLS,
        ApiKeys.ALTER_USER_SCRAM_CREDENTIALS);
    addClusterRule(
        DESCRIBE,
        ApiKeys.LIST_PARTITION_REASSIGNMENTS,
        ApiKeys.DESCRIBE_ACLS,
        ApiKeys.DESCRIBE_USER_SCRAM_CREDENTIALS);
    addClusterRule(ALTER_CONFIGS, ApiKeys.ALTER_CLIENT_QUOTAS);
    addClusterRule(DESCRIBE_CONFIGS, ApiKeys.DESCRIBE_CLIENT_QUOTAS);
    addRule(
        new ListOffsetsRequestData(),
        (guard, data) -> guard.checkTopics(DESCRIBE, data.topics(), topic -> topic.name()));
    addRule(
        new OffsetForLeaderEpochRequestData(),
        (guard, data) -> guard.checkTopics(DESCRIBE, data.topics(), topic -> topic.topic()));
    addRule(
        new DescribeProducersRequestData(),
        (guard, data) -> guard.checkTopics(READ, data.topics(), topic -> topic.name()));
    addRule(
        new CreatePartitionsRequestData(),
        (guard, data) -> guard.checkTopics(ALTER, data.topics(), topic -> topic.name()));
    addRule(
        new DeleteTopicsRequestData(),
        (guard, data) -> guard.checkTopics(DELETE, data.topicNames(), name -> name));
    addRule(
        new DeleteRecordsRequestData(),
        (guard, data) -> guard.checkTopics(DELETE, data.topics(), topic -> topic.name()));
    addRule(
        new CreateTopicsRequestData(),
        (guard, data) ->
            guard.authorizer.isAllowedOnCluster(guard.principal, CREATE)
                ? Errors.NONE
                : guard.checkTopics(CREATE, data.topics(), topic -> topic.name()));
    addRule(
        new DescribeConfigsRequestData(),
        (guard, data) ->
            findFirstError(
                data.resources(),
                resource ->
                    guard.checkConfigs(
                        DESCRIBE_CONFIGS, resource.resourceType(), resource.resourceName())));
    addRule(
        new IncrementalAlterConfigsRequestData(),
        (guard, data) ->
            findFirstError(
                data.resources(),
                resource ->
                    guard.checkConfigs(
                        ALTER_CONFIGS, resource.resourceType(), resource.resourceName())));
    addRule(new FindCoordinatorRequestData(), RequestGuard::checkCoordinatorKeys);
    addRule(new InitProducerIdRequestData(), RequestGuard::checkProducer);
    addRule(
        new AddPartitionsToTxnRequestData(),
        (guard, data) ->
            guard.checkResource(WRITE, TRANSACTIONAL_ID, data.v3AndBelowTransactionalId()));
    addRule(
        new AddOffsetsToTxnRequestData(),
        (guard, data) -> guard.checkResource(WRITE, TRANSACTIONAL_ID, data.transactionalId()));
    addRule(
        new EndTxnRequestData(),
        (guard, data) -> guard.checkResource(WRITE, TRANSACTIONAL_ID, data.transactionalId()));
    addRule(
        new DescribeTransactionsRequestData(),
        (guard, data) ->
            findFirstError(
                data.transactionalIds(),
                id -> guard.checkResource(DESCRIBE, TRANSACTIONAL_ID, id)));
  }

  private final Authorizer authorizer;
  private final String principal;

  RequestGuard(Authorizer authorizer, String principal) {
    this.authorizer = authorizer;
    this.principal = principal;
  }

  public static boolean hasRule(ApiKeys apiKey) {
    return RULES.containsKey(apiKey);
  }

  /** Returns NONE if the request may be handled. An API without a rule is for super users only. */
  Errors checkRequest(ApiKeys apiKey, ApiMessage data) {
    if (authorizer.isUnrestricted(principal)) {
      return Errors.NONE;
    }
    BiFunction<RequestGuard, ApiMessage, Errors> rule = RULES.get(apiKey);
    return rule == null ? Errors.CLUSTER_AUTHORIZATION_FAILED : rule.apply(this, data);
  }

  Errors checkResource(Operation operation, ResourceType type, String name) {
    if (authorizer.authorizeRequest(principal, operation, type, name) == ErrorCode.NONE) {
      return Errors.NONE;
    }
    return switch (type) {
      case TOPIC -> Errors.TOPIC_AUTHORIZATION_FAILED;
      case GROUP -> Errors.GROUP_AUTHORIZATION_FAILED;
      case TRANSACTIONAL_ID -> Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED;
      default -> Errors.CLUSTER_AUTHORIZATION_FAILED;
    };
  }

  private Errors checkProducer(InitProducerIdRequestData data) {
    if (data.transactionalId() != null) {
      return checkResource(WRITE, TRANSACTIONAL_ID, data.transactionalId());
    }
    return authorizer.isAllowedOnAny(principal, WRITE, TOPIC)
        ? Errors.NONE
        : Errors.CLUSTER_AUTHORIZATION_FAILED;
  }

  private Errors checkCoordinatorKeys(FindCoordinatorRequestData data) {
    ResourceType type = data.keyType() == CoordinatorType.GROUP.id() ? GROUP : TRANSACTIONAL_ID;
    return findFirstError(
        data.coordinatorKeys().isEmpty() ? List.of(data.key()) : data.coordinatorKeys(),
        key -> checkResource(DESCRIBE, type, key));
  }

  private Errors checkConfigs(Operation operation, byte resourceType, String name) {
    return resourceType == ConfigResource.Type.TOPIC.id()
        ? checkResource(operation, TOPIC, name)
        : checkResource(operation, CLUSTER, CLUSTER_NAME);
  }

  private <T> Errors checkTopics(
      Operation operation, Collection<T> topics, Function<T, String> getName) {
    return findFirstError(topics, topic -> checkResource(operation, TOPIC, getName.apply(topic)));
  }

  private static <T> Errors findFirstError(Collection<T> elements, Function<T, Errors> check) {
    return elements.stream()
        .map(check)
        .filter(error -> error != Errors.NONE)
        .findFirst()
        .orElse(Errors.NONE);
  }

  @SuppressWarnings("unchecked") // The connection decodes the request class of each API key.
  private static <T extends ApiMessage> void addRule(
      T prototype, BiFunction<RequestGuard, T, Errors> rule) {
    RULES.put(ApiKeys.forId(prototype.apiKey()), (guard, data) -> rule.apply(guard, (T) data));
  }

  private static void addClusterRule(Operation operation, ApiKeys... apiKeys) {
    for (ApiKeys apiKey : apiKeys) {
      RULES.put(apiKey, (guard, data) -> guard.checkResource(operation, CLUSTER, CLUSTER_NAME));
    }
  }

  private static void admitRequests(ApiKeys... apiKeys) {
    for (ApiKeys apiKey : apiKeys) {
      RULES.put(apiKey, (guard, data) -> Errors.NONE);
    }
  }
}

package io.verdict.server.kafka.admin;

import static org.apache.kafka.common.quota.ClientQuotaEntity.CLIENT_ID;
import static org.apache.kafka.common.quota.ClientQuotaEntity.USER;

import com.google.common.math.DoubleMath;
import io.verdict.protocol.metadata.AdminOperation.AlterQuota;
import io.verdict.protocol.metadata.QuotaEntity;
import io.verdict.protocol.metadata.QuotaEntity.Selector;
import io.verdict.protocol.net.Versions;
import io.verdict.server.kafka.common.PendingResponse;
import io.verdict.server.kafka.connection.ApiHandler;
import io.verdict.server.kafka.connection.KafkaLoop;
import io.verdict.server.kafka.connection.KafkaRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.message.AlterClientQuotasResponseData;
import org.apache.kafka.common.message.DescribeClientQuotasRequestData;
import org.apache.kafka.common.message.DescribeClientQuotasRequestData.ComponentData;
import org.apache.kafka.common.message.DescribeClientQuotasResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.DescribeClientQuotasRequest;

/** Kafka's APIs for the byte-rate quotas of users and client ids. */
final class QuotaHandler {
  private QuotaHandler() {}

  static void registerHandlers(KafkaLoop loop) {
    loop.registerHandler(
        ApiKeys.DESCRIBE_CLIENT_QUOTAS,
        0,
        1,
        (ApiHandler<DescribeClientQuotasRequestData>) QuotaHandler::describeQuotas);
    loop.registerHandler(
        ApiKeys.ALTER_CLIENT_QUOTAS,
        0,
        1,
        (ApiHandler<AlterClientQuotasRequestData>) QuotaHandler::alterQuotas);
  }

  private static void describeQuotas(KafkaRequest request, DescribeClientQuotasRequestData filter) {
    var response = new DescribeClientQuotasResponseData().setEntries(new ArrayList<>());
    try {
      validateFilter(filter);
    } catch (ApiException invalid) {
      ApiError error = ApiError.fromThrowable(invalid);
      request.sendResponse(
          response
              .setErrorCode(error.error().code())
              .setErrorMessage(error.message())
              .setEntries(null));
      return;
    }
    for (var quota :
        request.getConnection().loop.getMetadata().getAccess().getQuotas().entrySet()) {
      Map<String, Selector> parts = listParts(quota.getKey());
      if (matchesFilter(parts, filter)) {
        var entry = new DescribeClientQuotasResponseData.EntryData();
        parts.forEach(
            (type, selector) ->
                entry
                    .entity()
                    .add(
                        new DescribeClientQuotasResponseData.EntityData()
                            .setEntityType(type)
                            .setEntityName(selector.name())));
        quota
            .getValue()
            .forEach(
                (name, rate) ->
                    entry
                        .values()
                        .add(
                            new DescribeClientQuotasResponseData.ValueData()
                                .setKey(name)
                                .setValue(rate.doubleValue())));
        response.entries().add(entry);
      }
    }
    request.sendResponse(response);
  }

  private static void validateFilter(DescribeClientQuotasRequestData filter) {
    Set<String> types = new HashSet<>();
    for (ComponentData component : filter.components()) {
      if (!ClientQuotaEntity.isValidEntityType(component.entityType())) {
        throw new UnsupportedVersionException(
            "Unknown entity type '" + component.entityType() + "'");
      }
      if (!types.add(component.entityType())) {
        throw new InvalidRequestException("The filter repeats '" + component.entityType() + "'");
      }
      if (component.matchType() < DescribeClientQuotasRequest.MATCH_TYPE_EXACT
          || component.matchType() > DescribeClientQuotasRequest.MATCH_TYPE_SPECIFIED
          || (component.matchType() == DescribeClientQuotasRequest.MATCH_TYPE_EXACT)
              == (component.match() == null)) {
        throw new InvalidRequestException(
            "Match type %d does not fit the name '%s'"
                .formatted(component.matchType(), component.match()));
      }
    }
  }

  private static boolean matchesFilter(
      Map<String, Selector> parts, DescribeClientQuotasRequestData filter) {
    for (ComponentData component : filter.components()) {
      Selector selector = parts.get(component.entityType());
      if (selector == null
          || (component.matchType() != DescribeClientQuotasRequest.MATCH_TYPE_SPECIFIED
              && !Objects.equals(selector.name(), component.match()))) {
        return false;
      }
    }
    return !filter.strict() || parts.size() == filter.components().size();
  }

  private static Map<String, Selector> listParts(QuotaEntity entity) {
    Map<String, Selector> parts = new LinkedHashMap<>();
    if (entity.user() != null) {
      parts.put(USER, entity.user());
    }
    if (entity.clientId() != null) {
      parts.put(CLIENT_ID, entity.clientId());
    }
    return parts;
  }

  private static void alterQuotas(KafkaRequest request, AlterClientQuotasRequestData data) {
    var response = new AlterClientQuotasResponseData();
    AdminForwarder forwarder = new AdminForwarder(request);
    PendingResponse pending = new PendingResponse(() -> request.sendResponse(response));
    for (var entry : data.entries()) {
      var result = new AlterClientQuotasResponseData.EntryData();
      for (var part : entry.entity()) {
        result
            .entity()
            .add(
                new AlterClientQuotasResponseData.EntityData()
                    .setEntityType(part.entityType())
                    .setEntityName(part.entityName()));
      }
      response.entries().add(result);
      Consumer<ApiError> callback =
          pending.addPart(
              error -> result.setErrorCode(error.error().code()).setErrorMessage(error.message()));
      try {
        if (request.getConnection().loop.getMetadata().getClusterVersion() < Versions.V4) {
          throw new UnsupportedVersionException("Quotas need cluster version 4");
        }
        forwarder.sendOperation(
            createOperation(entry),
            data.validateOnly(),
            AdminForwarder.DEFAULT_TIMEOUT_MILLIS,
            callback);
      } catch (ApiException invalid) {
        callback.accept(ApiError.fromThrowable(invalid));
      }
    }
    pending.completePart();
  }

  private static AlterQuota createOperation(AlterClientQuotasRequestData.EntryData entry) {
    Map<String, Selector> parts = new LinkedHashMap<>();
    for (var part : entry.entity()) {
      if (!List.of(USER, CLIENT_ID).contains(part.entityType())
          || parts.put(part.entityType(), new Selector(part.entityName())) != null) {
        throw new InvalidRequestException(
            "An entity has one user, one client-id or both, but not a further '%s'"
                .formatted(part.entityType()));
      }
    }
    Map<String, Long> rates = new TreeMap<>();
    List<String> removedNames = new ArrayList<>();
    Set<String> names = new HashSet<>();
    for (var operation : entry.ops()) {
      if (!names.add(operation.key())) {
        throw new InvalidRequestException("The request repeats '" + operation.key() + "'");
      } else if (operation.remove()) {
        removedNames.add(operation.key());
      } else if (DoubleMath.isMathematicalInteger(operation.value())) {
        rates.put(operation.key(), (long) operation.value());
      } else {
        throw new InvalidRequestException(
            "%s must be an integer, but is %s".formatted(operation.key(), operation.value()));
      }
    }
    return new AlterQuota(
        new QuotaEntity(parts.get(USER), parts.get(CLIENT_ID)), rates, removedNames);
  }
}

package io.verdict.server.controller;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.metadata.AdminOperation.AlterQuota;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.MetadataDelta.SetQuotas;
import io.verdict.protocol.metadata.QuotaEntity;
import io.verdict.protocol.metadata.QuotaEntity.Selector;
import io.verdict.protocol.net.Versions;
import io.verdict.server.controller.AdminValidator.Rejection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Validates changes to quotas. */
final class QuotaValidator {
  private static final int MAX_ENTITY_COUNT = 2_000;
  private static final List<String> QUOTA_NAMES =
      List.of(QuotaEntity.PRODUCER_BYTE_RATE, QuotaEntity.CONSUMER_BYTE_RATE);

  private QuotaValidator() {}

  static SetQuotas createChange(ClusterMetadata metadata, AlterQuota operation) throws Rejection {
    QuotaEntity entity = operation.entity();
    checkRequest(metadata.getClusterVersion() >= Versions.V4, "Quotas need cluster version 4");
    checkRequest(
        entity.user() != null || entity.clientId() != null, "A quota needs a user or a client id");
    checkSelector(entity.user());
    checkSelector(entity.clientId());
    Map<QuotaEntity, Map<String, Long>> quotas = metadata.getAccess().getQuotas();
    Map<String, Long> rates = new TreeMap<>(quotas.getOrDefault(entity, Map.of()));
    for (String name : operation.removedNames()) {
      checkName(name);
      rates.remove(name);
    }
    for (Map.Entry<String, Long> rate : operation.rates().entrySet()) {
      checkName(rate.getKey());
      checkRequest(
          rate.getValue() > 0,
          "%s must be positive, but is %d".formatted(rate.getKey(), rate.getValue()));
      rates.put(rate.getKey(), rate.getValue());
    }
    if (!rates.isEmpty() && !quotas.containsKey(entity)) {
      AdminValidator.checkLimit("entities with quotas", quotas.size() + 1L, MAX_ENTITY_COUNT);
    }
    return new SetQuotas(entity, rates);
  }

  private static void checkName(String name) throws Rejection {
    checkRequest(
        QUOTA_NAMES.contains(name), "Quota '%s' is not one of %s".formatted(name, QUOTA_NAMES));
  }

  private static void checkSelector(@Nullable Selector selector) throws Rejection {
    String name = selector == null ? null : selector.name();
    checkRequest(
        name == null || (!name.isEmpty() && name.length() <= QuotaEntity.MAX_NAME_LENGTH),
        "A quota's user and client id have 1 to %d characters"
            .formatted(QuotaEntity.MAX_NAME_LENGTH));
  }

  private static void checkRequest(boolean isValid, String message) throws Rejection {
    if (!isValid) {
      throw new Rejection(ErrorCode.INVALID_REQUEST, message);
    }
  }
}

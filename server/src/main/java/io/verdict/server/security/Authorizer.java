package io.verdict.server.security;

import com.google.common.collect.Iterables;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.ThrottledLog;
import io.verdict.protocol.metadata.AccessMetadata;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.MetadataImage;
import io.verdict.protocol.security.Acl;
import io.verdict.protocol.security.Operation;
import io.verdict.protocol.security.ResourceType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a principal may do. Whatever no ACL allows is denied. It is confined to the event
 * loop of its metadata, and a decision takes a few hash look-ups and allocates nothing.
 */
public final class Authorizer {
  /** Allows everything, and may be shared by loops. */
  public static final Authorizer UNRESTRICTED =
      new Authorizer(AccessPolicy.UNRESTRICTED, new MetadataImage());

  private static final ThrottledLog DENIALS = new ThrottledLog(Authorizer.class);
  private static final int MAX_CACHED_PRINCIPALS = 10_000;
  private static final int OPERATION_COUNT = Operation.values().length;
  private static final int PERMISSION_COUNT = OPERATION_COUNT * ResourceType.values().length;

  private final AccessPolicy policy;
  private final ClusterMetadata metadata;
  private final BooleanSupplier isMetadataCaughtUp;

  /** By principal, then by resource type and operation. Entries are computed on first use. */
  private final Map<String, @Nullable Permission[]> permissions = new HashMap<>();

  /** Saves each principal a scan of all ACLs after a change. */
  private Map<String, List<Acl>> aclsByPrincipal = Map.of();

  private long cachedChangeCount;

  /** The resources on which one principal may perform one operation. */
  private record Permission(NamePatterns allowed, NamePatterns denied) {}

  private static final class NamePatterns {
    final Set<String> names = new HashSet<>();

    /** The empty prefix stands for the wildcard. */
    final List<String> prefixes = new ArrayList<>();

    void addPattern(Acl acl) {
      if (acl.prefixed()) {
        prefixes.add(acl.resourceName());
      } else if (acl.resourceName().equals(Acl.ANY_RESOURCE)) {
        prefixes.add("");
      } else {
        names.add(acl.resourceName());
      }
    }

    boolean matchesName(String name) {
      return matchesPrefix(name) || names.contains(name);
    }

    boolean matchesPrefix(String name) {
      for (int index = 0; index < prefixes.size(); index++) {
        if (name.startsWith(prefixes.get(index))) {
          return true;
        }
      }
      return false;
    }
  }

  /** Creates an authorizer that takes any metadata for current. */
  public Authorizer(AccessPolicy policy, ClusterMetadata metadata) {
    this(policy, metadata, () -> true);
  }

  public Authorizer(
      AccessPolicy policy, ClusterMetadata metadata, BooleanSupplier isMetadataCaughtUp) {
    this.isMetadataCaughtUp = isMetadataCaughtUp;
    this.policy = policy;
    this.metadata = metadata;
  }

  public AccessPolicy getPolicy() {
    return policy;
  }

  /** Returns false until the current ACLs have arrived. A denial before then must be retriable. */
  public boolean isReady() {
    return !policy.enforced() || (metadata.getVersion() > 0 && isMetadataCaughtUp.getAsBoolean());
  }

  public boolean isAllowed(
      String principal, Operation operation, ResourceType type, String resourceName) {
    if (isUnrestricted(principal)) {
      return true;
    }
    Permission permission = getPermission(principal, operation, type);
    return permission.allowed.matchesName(resourceName)
        && !permission.denied.matchesName(resourceName);
  }

  /**
   * Returns NONE if the operation is allowed, and otherwise {@link #denyRequest}. ACLs that may be
   * outdated allow nothing, so only a super user can then recover a lost quorum.
   */
  public ErrorCode authorizeRequest(
      String principal, Operation operation, ResourceType type, String resourceName) {
    boolean isDecidable = isReady() || isUnrestricted(principal);
    return isDecidable && isAllowed(principal, operation, type, resourceName)
        ? ErrorCode.NONE
        : denyRequest(principal, operation, type, resourceName);
  }

  /** Logs a denial and returns its error, which is retriable until the ACLs have arrived. */
  public ErrorCode denyRequest(
      String principal, Operation operation, ResourceType type, String resourceName) {
    if (!isReady()) {
      return ErrorCode.NO_QUORUM;
    }
    DENIALS.logEvent(
        () -> "Denied %s on %s '%.255s' to %s".formatted(operation, type, resourceName, principal));
    return ErrorCode.NOT_AUTHORIZED;
  }

  public boolean isAllowedOnCluster(String principal, Operation operation) {
    return isAllowed(principal, operation, ResourceType.CLUSTER, ResourceType.CLUSTER_NAME);
  }

  /** Returns whether {@code operation} is allowed on at least one resource of {@code type}. */
  public boolean isAllowedOnAny(String principal, Operation operation, ResourceType type) {
    if (isUnrestricted(principal)) {
      return true;
    }
    Permission permission = getPermission(principal, operation, type);
    return !permission.allowed.names.stream().allMatch(permission.denied::matchesName)
        || !permission.allowed.prefixes.stream().allMatch(permission.denied::matchesPrefix);
  }

  /** As in Kafka, CREATE on the cluster allows every topic name. */
  public boolean mayCreateTopic(String principal, String name) {
    return isAllowedOnCluster(principal, Operation.CREATE)
        || isAllowed(principal, Operation.CREATE, ResourceType.TOPIC, name);
  }

  public boolean isUnrestricted(String principal) {
    return !policy.enforced() || policy.superUsers().contains(principal);
  }

  private Permission getPermission(String principal, Operation operation, ResourceType type) {
    AccessMetadata access = metadata.getAccess();
    if (cachedChangeCount != access.getChangeCount()
        || permissions.size() > MAX_CACHED_PRINCIPALS) {
      cachedChangeCount = access.getChangeCount();
      permissions.clear();
      aclsByPrincipal = access.getAcls().stream().collect(Collectors.groupingBy(Acl::principal));
    }
    @Nullable Permission[] cached =
        permissions.computeIfAbsent(principal, unused -> new Permission[PERMISSION_COUNT]);
    @SuppressWarnings("EnumOrdinal") // The index is not stored.
    int index = type.ordinal() * OPERATION_COUNT + operation.ordinal();
    Permission permission = cached[index];
    if (permission == null) {
      permission = computePermission(principal, operation, type);
      cached[index] = permission;
    }
    return permission;
  }

  private Permission computePermission(String principal, Operation operation, ResourceType type) {
    Permission permission = new Permission(new NamePatterns(), new NamePatterns());
    for (Acl acl :
        Iterables.concat(
            aclsByPrincipal.getOrDefault(principal, List.of()),
            aclsByPrincipal.getOrDefault(Acl.ANY_PRINCIPAL, List.of()))) {
      if (acl.resourceType() != type) {
        continue;
      }
      if (acl.denied() && (acl.operation() == operation || acl.operation() == Operation.ALL)) {
        permission.denied.addPattern(acl);
      } else if (!acl.denied() && acl.operation().implies(operation)) {
        permission.allowed.addPattern(acl);
      }
    }
    return permission;
  }
}

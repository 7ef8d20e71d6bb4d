package io.verdict.server.controller;

import io.verdict.protocol.InvariantViolation;
import io.verdict.protocol.RequestOrder;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.security.Acl;
import io.verdict.server.runtime.ChangeTracker;
import java.util.List;
import java.util.stream.Stream;

/** Finds the admin operations that would undo a later one. It lasts for one term. */
final class AdminConflicts {
  private static final int MAX_RESOURCE_COUNT = 20_000;

  private enum Kind {
    TOPIC,
    TOPIC_CONFIG,
    PARTITION,
    BROKER,
    REBALANCE,
    ANY_PARTITION,
    ACL,
    USER,
    QUOTA
  }

  private record Resource(Kind kind, List<Object> key) {
    Resource(Kind kind, Object... key) {
      this(kind, List.of(key));
    }
  }

  /** The resources that an operation changes, and those that its meaning depends on. */
  private record Scope(List<Resource> changed, List<Resource> read) {
    Scope(Resource changed, Resource... read) {
      this(List.of(changed), List.of(read));
    }
  }

  private final ChangeTracker<Resource> tracker;

  /** Takes the metadata version of the last admin operation before this term. */
  AdminConflicts(long lastRequestVersion) {
    tracker = new ChangeTracker<>(lastRequestVersion, MAX_RESOURCE_COUNT);
  }

  boolean hasConflict(AdminOperation operation, RequestOrder order) {
    Scope scope = getScope(operation);
    return Stream.concat(scope.changed().stream(), scope.read().stream())
        .anyMatch(resource -> tracker.hasConflict(resource, order));
  }

  void recordOperation(AdminOperation operation, long version, RequestOrder order) {
    getScope(operation)
        .changed()
        .forEach(resource -> tracker.recordChange(resource, version, order));
  }

  private static Scope getScope(AdminOperation operation) {
    Resource anyPartition = new Resource(Kind.ANY_PARTITION);
    if (operation instanceof AdminOperation.CreateTopic create) {
      return new Scope(new Resource(Kind.TOPIC, create.name()));
    } else if (operation instanceof AdminOperation.DeleteTopic delete) {
      return new Scope(new Resource(Kind.TOPIC, delete.name()));
    } else if (operation instanceof AdminOperation.GrowTopic grow) {
      return createTopicScope(grow.name(), List.of());
    } else if (operation instanceof AdminOperation.ConfigureTopic configure) {
      return createTopicScope(
          configure.name(), List.of(new Resource(Kind.TOPIC_CONFIG, configure.name())));
    } else if (operation instanceof AdminOperation.ReassignPartition move) {
      return createTopicScope(
          move.name(),
          List.of(new Resource(Kind.PARTITION, move.name(), move.partitionIndex()), anyPartition));
    } else if (operation instanceof AdminOperation.DrainBroker drain) {
      return new Scope(new Resource(Kind.BROKER, drain.nodeId()), anyPartition);
    } else if (operation instanceof AdminOperation.UnregisterBroker unregister) {
      return new Scope(new Resource(Kind.BROKER, unregister.nodeId()));
    } else if (operation instanceof AdminOperation.Rebalance) {
      return new Scope(new Resource(Kind.REBALANCE), anyPartition);
    } else if (operation instanceof AdminOperation.CreateAcls create) {
      return createAclScope(create.acls());
    } else if (operation instanceof AdminOperation.DeleteAcls delete) {
      return createAclScope(delete.acls());
    } else if (operation instanceof AdminOperation.SetUser set) {
      return new Scope(new Resource(Kind.USER, set.verifier().user()));
    } else if (operation instanceof AdminOperation.DeleteUser delete) {
      return new Scope(new Resource(Kind.USER, delete.user()));
    } else if (operation instanceof AdminOperation.AlterQuota quota) {
      return new Scope(new Resource(Kind.QUOTA, quota.entity()));
    }
    throw new InvariantViolation("No scope for " + operation.getClass());
  }

  private static Scope createTopicScope(String topicName, List<Resource> changed) {
    return new Scope(changed, List.of(new Resource(Kind.TOPIC, topicName)));
  }

  private static Scope createAclScope(List<Acl> acls) {
    return new Scope(acls.stream().map(acl -> new Resource(Kind.ACL, acl)).toList(), List.of());
  }
}

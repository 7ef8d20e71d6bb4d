package io.verdict.protocol.metadata;

import io.verdict.protocol.codec.Tag;
import io.verdict.protocol.security.Acl;
import io.verdict.protocol.security.ScramUser;
import io.verdict.protocol.security.ScramVerifier;
import java.util.List;
import java.util.Map;

/** A change to the metadata that an administrator requests. */
public sealed interface AdminOperation {
  /** Selects the default partition count, 1, or the default replication factor, 3. */
  int USE_DEFAULT = -1;

  /** Creates a topic. {@link TopicConfig} defines the settings in {@code configs}. */
  @Tag(1)
  record CreateTopic(
      String name, int partitionCount, int replicationFactor, Map<String, String> configs)
      implements AdminOperation {}

  /** Deletes a topic and its records. */
  @Tag(2)
  record DeleteTopic(String name) implements AdminOperation {}

  /** Adds partitions until the topic has {@code partitionCount}. */
  @Tag(3)
  record GrowTopic(String name, int partitionCount) implements AdminOperation {}

  /** Resets the settings in {@code removedKeys} to their defaults, then sets {@code configs}. */
  @Tag(4)
  record ConfigureTopic(String name, Map<String, String> configs, List<String> removedKeys)
      implements AdminOperation {}

  /** Starts moving a partition to {@code targetNodeIds}; the first is its preferred leader. */
  @Tag(5)
  record ReassignPartition(String name, int partitionIndex, int[] targetNodeIds)
      implements AdminOperation {}

  /** Starts or stops moving all replicas off a broker, which may be down. */
  @Tag(6)
  record DrainBroker(int nodeId, boolean draining) implements AdminOperation {}

  /** Removes a broker that is down and hosts no replica from the metadata. */
  @Tag(7)
  record UnregisterBroker(int nodeId) implements AdminOperation {}

  /** Starts or stops moving replicas to less loaded brokers. It stops by itself when balanced. */
  @Tag(8)
  record Rebalance(boolean enabled) implements AdminOperation {}

  /** A change to the ACLs or SCRAM users. */
  sealed interface AccessOperation extends AdminOperation {}

  /** Adds ACLs; those that exist are left unchanged. */
  @Tag(20)
  record CreateAcls(List<Acl> acls) implements AccessOperation {}

  /** Removes ACLs, all of which must exist. */
  @Tag(21)
  record DeleteAcls(List<Acl> acls) implements AccessOperation {}

  /** Creates a SCRAM user or replaces its password. */
  @Tag(22)
  record SetUser(ScramVerifier verifier) implements AccessOperation {}

  /** Deletes a SCRAM user. Its ACLs and open connections remain. */
  @Tag(23)
  record DeleteUser(ScramUser user) implements AccessOperation {}

  /** Removes the quotas in {@code removedNames}, and sets {@code rates}. Cluster version 4. */
  @Tag(24)
  record AlterQuota(QuotaEntity entity, Map<String, Long> rates, List<String> removedNames)
      implements AdminOperation {}
}

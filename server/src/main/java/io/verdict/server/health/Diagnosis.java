package io.verdict.server.health;

import io.verdict.client.ClusterLoss;
import io.verdict.client.ClusterStatus;
import io.verdict.client.OpenTransaction;
import io.verdict.protocol.message.HealthMessage.BackupAge;
import io.verdict.protocol.message.HealthMessage.GroupStates;
import io.verdict.protocol.message.HealthMessage.NodeHealth;
import io.verdict.protocol.message.NodeMessage.NodeStatus;
import io.verdict.protocol.metadata.Impairment;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.security.CertificateStatus;
import io.verdict.server.health.ClusterSurvey.Blocker;
import io.verdict.server.health.ClusterSurvey.Node;
import io.verdict.server.health.Problem.Kind;
import io.verdict.server.health.Problem.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Derives a cluster's problems from a survey. */
public final class Diagnosis {
  private static final Duration MIN_BLOCKED_DURATION = Duration.ofSeconds(5);

  private final ClusterSurvey survey;
  private final ClusterStatus cluster;
  private final List<Problem> problems = new ArrayList<>();

  public Diagnosis(ClusterSurvey survey) {
    this(survey, /* minNodeCount= */ 0);
  }

  /** The caller expects {@code minNodeCount} nodes, which the controllers may not know yet. */
  public Diagnosis(ClusterSurvey survey, int minNodeCount) {
    this.survey = survey;
    cluster = survey.cluster();
    checkFence();
    checkControllers();
    checkBrokers(minNodeCount);
    checkControllerLists();
    checkPartitions();
    checkVersion();
    checkLoss();
    checkDrains();
    survey.listBackupAges().forEach(this::checkBackup);
    survey.nodes().forEach(this::checkNode);
    cluster.impairments().forEach(this::reportImpairment);
    cluster.controllers().forEach(controller -> checkImpairment(controller.nodeId()));
    survey.blockers().forEach(this::checkBlocker);
  }

  /** Returns the problems, most urgent first. */
  public List<Problem> getProblems() {
    return problems.stream().distinct().sorted(Comparator.comparing(Problem::kind)).toList();
  }

  public Status getStatus() {
    return problems.stream()
        .map(problem -> problem.kind().getStatus())
        .max(Comparator.naturalOrder())
        .orElse(Status.HEALTHY);
  }

  private void checkFence() {
    if (survey.nodes().stream()
        .anyMatch(node -> node.health() != null && node.health().isFenced())) {
      problems.add(
          new Problem(
              Kind.FENCED,
              null,
              "The cluster is fenced for the promotion of a standby, and accepts no more writes. Move its clients to that standby."));
    }
  }

  private void checkControllers() {
    List<Integer> missingIds = findControllers(node -> node.status() == null);
    int controllerCount = cluster.controllers().size();
    if (!cluster.hasQuorum()) {
      long failedShardCount =
          cluster.shardLeaders().stream().filter(leader -> !leader.hasQuorum()).count();
      int shardCount = cluster.shardLeaders().size();
      String effect;
      if (failedShardCount == shardCount) {
        effect = "No transaction can commit or resolve: the controllers have no quorum.";
      } else if (failedShardCount > 0) {
        effect =
            "%d of %d shards have no quorum, so their transactions cannot commit."
                .formatted(failedShardCount, shardCount);
      } else {
        effect = "The metadata log has no quorum, so no partition can fail over.";
      }
      String cause =
          missingIds.isEmpty()
              ? " Every controller answers, so check the network between them."
              : " Of %d controllers, %s do not answer.".formatted(controllerCount, missingIds);
      problems.add(new Problem(Kind.NO_QUORUM, null, effect + cause));
    } else if (survey.countLeaderlessElectedGroups() > 0) {
      problems.add(
          new Problem(
              Kind.LEADER_MISSING,
              null,
              "%d of the controllers' %d logs have no leader to confirm that their replicas have caught up."
                  .formatted(
                      survey.countLeaderlessElectedGroups(), cluster.getElectedLeaders().size())));
    }
    List<Integer> fullIds =
        findControllers(node -> node.health() != null && node.health().diskFull());
    if (!fullIds.isEmpty() && 2 * (fullIds.size() + missingIds.size()) >= controllerCount) {
      problems.add(
          new Problem(
              Kind.NO_DISK_SPACE,
              null,
              "Commits are refused: the disks of controllers %s are full.".formatted(fullIds)));
    }
  }

  /** With brokers of its own, the cluster is in use, and the other nodes are at fault. */
  private void checkBrokers(int minNodeCount) {
    List<Integer> nodeIds =
        survey
            .listGroupStates()
            .flatMap(states -> states.foreignNodeIds().stream())
            .distinct()
            .sorted()
            .toList();
    if (cluster.brokers().isEmpty() && !nodeIds.isEmpty()) {
      problems.add(
          new Problem(
              Kind.SECOND_CLUSTER,
              null,
              ("The controllers have no broker, and reject nodes %s, which belong to another cluster."
                      + " Check whether the controllers started with empty data directories.")
                  .formatted(nodeIds)));
    } else if (cluster.hasQuorum()
        && cluster.brokers().isEmpty()
        && survey.nodes().stream().allMatch(node -> cluster.isController(node.id()))
        && expectsBroker(minNodeCount)) {
      problems.add(
          new Problem(
              Kind.NO_BROKER, null, "No broker has registered, so no topic can be created."));
    }
  }

  /** An operator may wait for the controllers' health before starting the first broker. */
  private boolean expectsBroker(int minNodeCount) {
    return minNodeCount > cluster.controllers().size()
        || !findControllers(node -> node.health() != null && node.health().hasBrokerRole())
            .isEmpty();
  }

  /** A leader judges its group's voters by its own list. */
  private void checkControllerLists() {
    Map<List<Integer>, List<Integer>> nodeIdsByList = new LinkedHashMap<>();
    for (Node node : survey.nodes()) {
      if (node.groups() != null) {
        nodeIdsByList
            .computeIfAbsent(node.groups().controllerIds(), unused -> new ArrayList<>())
            .add(node.id());
      }
    }
    if (nodeIdsByList.size() > 1) {
      problems.add(
          new Problem(
              Kind.CONTROLLERS_DIFFER,
              null,
              nodeIdsByList.entrySet().stream()
                  .map(entry -> "nodes %s list %s".formatted(entry.getValue(), entry.getKey()))
                  .collect(Collectors.joining("; ", "The setting controllers differs: ", "."))));
    }
  }

  private void checkPartitions() {
    int offlineCount = survey.countOfflinePartitions();
    if (offlineCount > 0) {
      problems.add(
          new Problem(
              Kind.PARTITIONS_OFFLINE,
              null,
              "%d of %d partitions have no leader with a quorum."
                  .formatted(offlineCount, survey.countPartitions())));
    }
    int rackSharingCount =
        survey.listGroupStates().mapToInt(GroupStates::rackSharingCount).max().orElse(0);
    if (rackSharingCount > 0) {
      problems.add(
          new Problem(
              Kind.RACK_SHARED,
              null,
              "%d partitions have several replicas on one rack. Run verdict broker rebalance."
                  .formatted(rackSharingCount)));
    }
  }

  private void checkLoss() {
    ClusterLoss loss = survey.loss();
    if (loss.needsAcknowledgement()) {
      problems.add(new Problem(Kind.UNACKNOWLEDGED_LOSS, null, loss.describeLoss()));
    }
  }

  private void checkBackup(BackupAge age) {
    String subject = "The backup" + (age.url().isEmpty() ? "" : " " + age.url());
    if (age.isOverdue()) {
      problems.add(
          new Problem(
              Kind.BACKUP_OVERDUE,
              null,
              "%s has had no new restore point for over %d s. Check the output of verdict backup run."
                  .formatted(subject, age.maxAgeMillis() / 1_000)));
    }
    if (age.hasFailedDeletion()) {
      problems.add(
          new Problem(
              Kind.BACKUP_DELETION_FAILED,
              null,
              "%s grows, because an expired chain cannot be deleted. Check the output of verdict backup run."
                  .formatted(subject)));
    }
  }

  private void checkDrains() {
    survey
        .listGroupStates()
        .max(Comparator.comparingLong(GroupStates::metadataVersion))
        .map(GroupStates::undrainedNodeIds)
        .orElse(List.of())
        .stream()
        .filter(cluster.getNodeIds()::contains)
        .forEach(
            nodeId ->
                addNodeProblem(
                    Kind.DRAIN_INCOMPLETE, nodeId, "is draining, and still has replicas"));
  }

  private void checkVersion() {

    if (cluster.hasQuorum() && cluster.clusterVersion() < Versions.OLDEST) {
      problems.add(
          new Problem(
              Kind.OLD_CLUSTER_VERSION,
              null,
              ("The cluster version is %d, but a rolling upgrade to this release and its producers need %d. It rises once every"
                      + " registered node is up and runs release 0.3, unless cluster.version.max limits it.")
                  .formatted(cluster.clusterVersion(), Versions.OLDEST)));
    }
  }

  private void checkNode(Node node) {
    NodeStatus status = node.status();
    if (status == null) {
      addNodeProblem(Kind.NODE_UNREACHABLE, node.id(), "does not answer");
      return;
    }
    if (!isInContact(node.id())) {
      addNodeProblem(Kind.NODE_ISOLATED, node.id(), "answers, but the controllers do not hear it");
    } else if (cluster.hasQuorum()
        && node.groups() != null
        && node.groups().unconfirmedQuorumCount() > 0) {
      addNodeProblem(
          Kind.NODE_ISOLATED,
          node.id(),
          "does not hear the leaders of %d of the controllers' logs"
              .formatted(node.groups().unconfirmedQuorumCount()));
    }
    if (node.countUnderReplicatedGroups() > 0) {
      addNodeProblem(
          Kind.UNDER_REPLICATED,
          node.id(),
          "leads %d groups with a missing or lagging replica"
              .formatted(node.countUnderReplicatedGroups()));
    }
    NodeHealth health = node.health();
    if (health != null) {
      if (health.diskFull()) {
        addNodeProblem(Kind.DISK_FULL, node.id(), "has a full disk");
      }
      health.relayedNodeIds().forEach(peerId -> checkLink(node.id(), peerId));
      if (health.certificate() != null) {
        checkCertificate(node.id(), health.certificate());
      }
    }
  }

  private void checkCertificate(int nodeId, CertificateStatus certificate) {
    long nowMillis = System.currentTimeMillis();
    if (certificate.isExpiring(nowMillis)) {
      addNodeProblem(
          certificate.isExpired(nowMillis) ? Kind.CERTIFICATE_EXPIRED : Kind.CERTIFICATE_EXPIRING,
          nodeId,
          "needs a renewal: " + certificate.describeExpiry(nowMillis));
    }
    if (certificate.rejection() != null) {
      addNodeProblem(
          Kind.CERTIFICATE_REJECTED,
          nodeId,
          "keeps its previous TLS stores: " + certificate.rejection());
    }
  }

  /** Every link of a node that is down or isolated has failed, which is one problem. */
  private void checkLink(int nodeId, int peerId) {
    if (isInContact(nodeId) && isInContact(peerId)) {
      int lowerId = Math.min(nodeId, peerId);
      int higherId = Math.max(nodeId, peerId);
      problems.add(
          new Problem(
              Kind.LINK_FAILED,
              lowerId,
              higherId,
              "The link between nodes %d and %d has failed.".formatted(lowerId, higherId)));
    }
  }

  /** One other controller's finding may be that controller's own fault. */
  private void checkImpairment(int controllerId) {
    Map<Integer, Impairment> findingsByReporter = new TreeMap<>();
    for (Node node : survey.nodes()) {
      if (node.health() != null) {
        node.health().impairments().stream()
            .filter(finding -> finding.nodeId() == controllerId)
            .forEach(finding -> findingsByReporter.put(node.id(), finding));
      }
    }
    if (findingsByReporter.containsKey(controllerId) || findingsByReporter.size() > 1) {
      reportImpairment(
          findingsByReporter.getOrDefault(
              controllerId, findingsByReporter.values().iterator().next()));
    }
  }

  private void reportImpairment(Impairment impairment) {
    if (isInContact(impairment.nodeId())) {
      addNodeProblem(
          Kind.NODE_IMPAIRED,
          impairment.nodeId(),
          "is impaired (%s: %s)%s"
              .formatted(
                  impairment.cause().name().toLowerCase(Locale.ROOT).replace('_', ' '),
                  impairment.detail(),
                  impairment.demoted() ? ", and its leaderships are moved away" : ""));
    }
  }

  private void checkBlocker(Blocker blocker) {
    OpenTransaction transaction = blocker.transaction();
    if (transaction.age().compareTo(MIN_BLOCKED_DURATION) >= 0) {
      problems.add(
          new Problem(
              Kind.READERS_BLOCKED,
              null,
              "A transaction of %s has held back readers for %d s: %s"
                  .formatted(
                      blocker.owner(), transaction.age().toSeconds(), transaction.handle())));
    }
  }

  private void addNodeProblem(Kind kind, int nodeId, String predicate) {
    problems.add(
        new Problem(
            kind,
            nodeId,
            "Node %d at %s %s.".formatted(nodeId, cluster.getAddress(nodeId), predicate)));
  }

  private boolean isInContact(int nodeId) {
    return survey.nodes().stream().anyMatch(node -> node.id() == nodeId && node.status() != null)
        && cluster.brokers().stream()
            .noneMatch(broker -> broker.nodeId() == nodeId && !broker.alive());
  }

  private List<Integer> findControllers(Predicate<Node> filter) {
    return survey.nodes().stream()
        .filter(node -> cluster.isController(node.id()))
        .filter(filter)
        .map(Node::id)
        .toList();
  }
}

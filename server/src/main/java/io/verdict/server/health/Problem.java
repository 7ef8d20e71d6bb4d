package io.verdict.server.health;

import org.jspecify.annotations.Nullable;

/**
 * One finding of the health check.
 *
 * @param nodeId the node at fault, if there is one
 * @param peerId the other end of a failed link
 */
public record Problem(
    Kind kind, @Nullable Integer nodeId, @Nullable Integer peerId, String message) {

  /** The state of a cluster, from best to worst. */
  public enum Status {
    HEALTHY,
    DEGRADED,
    OUTAGE
  }

  /** The kinds of problem, most urgent first. */
  public enum Kind {
    FENCED(Status.OUTAGE),
    NO_QUORUM(Status.OUTAGE),
    NO_DISK_SPACE(Status.OUTAGE),
    PARTITIONS_OFFLINE(Status.OUTAGE),
    SECOND_CLUSTER(Status.OUTAGE),
    /** The controllers know no broker before it registers, so they can miss only all of them. */
    NO_BROKER(Status.DEGRADED),
    NODE_UNREACHABLE(Status.DEGRADED),
    NODE_ISOLATED(Status.DEGRADED),
    NODE_IMPAIRED(Status.DEGRADED),
    DISK_FULL(Status.DEGRADED),
    /** Open connections keep working, but a restarted node could not join. */
    CERTIFICATE_EXPIRED(Status.DEGRADED),
    LINK_FAILED(Status.DEGRADED),
    UNDER_REPLICATED(Status.DEGRADED),
    /** Only a group's leader knows whether its replicas have caught up. */
    LEADER_MISSING(Status.DEGRADED),
    CONTROLLERS_DIFFER(Status.DEGRADED),
    /** A new store password takes a rolling restart, which waits for health. */
    CERTIFICATE_REJECTED(Status.HEALTHY),
    CERTIFICATE_EXPIRING(Status.HEALTHY),
    /** An application may keep a transaction open on purpose, so this forbids no maintenance. */
    READERS_BLOCKED(Status.HEALTHY),
    /** Any one node may still be stopped. */
    RACK_SHARED(Status.HEALTHY),
    /** Only the operator can end it, and it forbids no maintenance. */
    UNACKNOWLEDGED_LOSS(Status.HEALTHY),
    /** The archiver is no node, so this forbids no maintenance. */
    BACKUP_OVERDUE(Status.HEALTHY),
    BACKUP_DELETION_FAILED(Status.HEALTHY),
    /** The broker keeps its replicas until their moves are complete. */
    DRAIN_INCOMPLETE(Status.HEALTHY),
    /** A rolling upgrade waits for health after each node. */
    OLD_CLUSTER_VERSION(Status.HEALTHY);

    private final Status status;

    Kind(Status status) {
      this.status = status;
    }

    public Status getStatus() {
      return status;
    }
  }

  Problem(Kind kind, @Nullable Integer nodeId, String message) {
    this(kind, nodeId, null, message);
  }
}

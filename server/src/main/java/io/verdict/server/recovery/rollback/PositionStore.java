package io.verdict.server.recovery.rollback;

import io.verdict.protocol.codec.Codec;
import io.verdict.protocol.message.NodeMessage.Evidence;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterDescription.Controller;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.runtime.Disk;
import io.verdict.server.identity.RecordFile;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The latest WAL position that this node has seen of each other directory. Thread-safe. */
public final class PositionStore {
  public static final RecordFile<Contents> FILE =
      new RecordFile<>("witnesses", Codec.of(Contents.class));

  private final Disk disk;
  private final boolean isController;
  private final Map<Long, Evidence> evidenceByDirectoryId = new TreeMap<>();
  private final Map<Integer, Address> addressByNodeId = new TreeMap<>();

  /** Not stored, since an old copy of this store would take a current directory for replaced. */
  private final Set<Integer> witnessedNodeIds = new TreeSet<>();

  /** By node id, when any event loop has last reported this node's own position. */
  private final Map<Integer, Long> reportTimesNanos = new TreeMap<>();

  /** The latest known run of each node, until that node refuses connections. */
  private final Map<Integer, NodeIdentity> startedRunsByNodeId = new TreeMap<>();

  private volatile Location location;
  private @Nullable Location storedLocation;
  private boolean dirty;

  public record Contents(
      Map<Long, Evidence> evidenceByDirectoryId, Map<Integer, Address> addressByNodeId) {}

  public PositionStore(Disk disk, int nodeId, Address address, List<Controller> controllers)
      throws IOException {
    this.disk = disk;
    isController = controllers.stream().anyMatch(controller -> controller.nodeId() == nodeId);
    Contents contents = readContents(disk);
    evidenceByDirectoryId.putAll(contents.evidenceByDirectoryId());
    addressByNodeId.putAll(contents.addressByNodeId());
    storedLocation = Location.FILE.readRecord(disk);
    location = Location.deriveLocation(storedLocation, nodeId, address, controllers, contents);
    dirty = !location.equals(storedLocation);
  }

  public static Contents readContents(Disk disk) throws IOException {
    return Objects.requireNonNullElse(FILE.readRecord(disk), new Contents(Map.of(), Map.of()));
  }

  public synchronized @Nullable Evidence getEvidence(NodeIdentity node) {
    return evidenceByDirectoryId.get(node.directoryId());
  }

  /** Returns whether only another directory has reported under the id of {@code node}. */
  public synchronized boolean isReplaced(NodeIdentity node) {
    return getEvidence(node) == null
        && (witnessedNodeIds.contains(node.nodeId()) || addressByNodeId.containsKey(node.nodeId()));
  }

  synchronized boolean hasReportedInCurrentRun(int nodeId) {
    return witnessedNodeIds.contains(nodeId);
  }

  /** Notes a run that has sent this node a startup query, or has answered this node's. */
  public synchronized void recordStartedRun(NodeIdentity run) {
    startedRunsByNodeId.put(run.nodeId(), run);
  }

  synchronized void removeStartedRun(NodeIdentity run) {
    startedRunsByNodeId.remove(run.nodeId(), run);
  }

  synchronized @Nullable NodeIdentity findStartedRun(int nodeId) {
    return startedRunsByNodeId.get(nodeId);
  }

  public synchronized List<Long> listDirectoryIds() {
    return List.copyOf(evidenceByDirectoryId.keySet());
  }

  public synchronized void clearEvidence() {
    evidenceByDirectoryId.clear();
    dirty = true;
  }

  /** Returns the nodes that exchanged positions with this one, and so are its witnesses too. */
  public synchronized Map<Integer, Address> getAddresses() {
    Map<Integer, Address> addresses = new TreeMap<>(addressByNodeId);
    addresses.entrySet().removeAll(location.formerAddresses().entrySet());
    return addresses;
  }

  /** Returns whether the cluster from which this one was cloned may run at a broker's address. */
  public boolean isFormerRegistration(BrokerMetadata broker) {
    return location.isFormerRegistration(broker);
  }

  /**
   * Returns the runs that a starting node must not contact. Only a controller has met every broker,
   * and hears from each run that belongs to its own cluster.
   */
  List<Long> listFormerRuns() {
    Location current = location;
    return isController && !current.formerAddresses().isEmpty()
        ? current.formerIncarnationIds()
        : List.of();
  }

  synchronized void recordAddress(NodeIdentity node, Address address) {
    int nodeId = node.nodeId();
    witnessedNodeIds.add(nodeId);
    dirty |= !address.equals(addressByNodeId.put(nodeId, address));
    Location previous = location;
    location = previous.admitNode(node, address);
    dirty |= !location.equals(previous);
  }

  /** Returns false if an event loop has reported to {@code nodeId} within {@code minGapNanos}. */
  synchronized boolean tryStartReport(int nodeId, long nowNanos, long minGapNanos) {
    Long previousNanos = reportTimesNanos.get(nodeId);
    boolean isDue = previousNanos == null || nowNanos - previousNanos >= minGapNanos;
    if (isDue) {
      reportTimesNanos.put(nodeId, nowNanos);
    }
    return isDue;
  }

  /** Stops querying {@code nodeId} at start. Its evidence is kept, in case its disk returns. */
  synchronized void removeAddress(int nodeId) {
    dirty |= addressByNodeId.remove(nodeId) != null;
  }

  /**
   * Records a position and returns null, unless there is evidence of another run of the directory.
   * That evidence is kept and returned: only the node's confirmation may replace it.
   */
  synchronized @Nullable Evidence recordPosition(NodeIdentity node, long position) {
    Evidence evidence = getEvidence(node);
    if (evidence != null && evidence.incarnationId() != node.incarnationId()) {
      return evidence;
    }
    if (evidence == null) {
      replaceStartedRun(node);
    }
    if (evidence == null || evidence.position() < position) {
      evidenceByDirectoryId.put(node.directoryId(), new Evidence(node.incarnationId(), position));
      dirty = true;
    }
    return null;
  }

  /** Moves on to the run of {@code node}, which contains {@code confirmedEvidence}. */
  synchronized void recordConfirmation(NodeIdentity node, Evidence confirmedEvidence) {
    if (confirmedEvidence.equals(getEvidence(node))) {
      replaceStartedRun(node);
      // WAL positions continue across runs, and a copy from before this run lacks its id.
      evidenceByDirectoryId.put(
          node.directoryId(), new Evidence(node.incarnationId(), confirmedEvidence.position()));
      dirty = true;
    }
  }

  /** This node may have missed the startup query of {@code run}, which has begun to serve. */
  private void replaceStartedRun(NodeIdentity run) {
    startedRunsByNodeId.replace(run.nodeId(), run);
  }

  /** Writes the file if anything changed. It blocks, and one thread at a time calls it. */
  void saveChanges() throws IOException {
    Contents contents;
    Location current;
    synchronized (this) {
      if (!dirty) {
        return;
      }
      dirty = false;
      contents = new Contents(new TreeMap<>(evidenceByDirectoryId), new TreeMap<>(addressByNodeId));
      current = location;
    }
    try {
      // With the previous location, a restart would take the new addresses for former ones.
      if (!current.equals(storedLocation)) {
        Location.FILE.writeRecord(disk, current);
        storedLocation = current;
      }
      FILE.writeRecord(disk, contents);
    } catch (Disk.DiskFullException exception) {
      synchronized (this) {
        dirty = true;
      }
    }
  }
}

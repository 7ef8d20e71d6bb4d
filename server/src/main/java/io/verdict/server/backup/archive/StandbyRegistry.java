package io.verdict.server.backup.archive;

import static io.verdict.server.backup.archive.Archive.formatNumber;

import java.io.IOException;
import java.util.List;

/**
 * The nodes of the standby {@code name}, as the store knows them. A promotion writes a probe, which
 * a node answers once it has applied the restore points that preceded it. An answer thus shows that
 * the node runs and is current, without a clock. Every method blocks.
 */
public record StandbyRegistry(Archive archive, String name) {
  public StandbyRegistry {
    if (!name.matches("[a-z0-9][a-z0-9-]{0,62}")) {
      throw new IllegalArgumentException(
          "The name of a standby has 1 to 63 lowercase letters, digits and hyphens, unlike '%s'"
              .formatted(name));
    }
  }

  public void registerNode(int nodeId) throws IOException {
    createMarker(getDirectory(), nodeId);
  }

  /** Returns the nodes that have ever followed the backup. */
  public List<Integer> listNodes() throws IOException {
    return archive.listNumbers(getDirectory());
  }

  /** Returns the number of a probe that did not exist before this call. They count from 1. */
  public int writeProbe() throws IOException {
    int probeNumber = archive.listNumbers(getProbeDirectory()).stream().reduce(0, Math::max) + 1;
    createMarker(getProbeDirectory(), probeNumber);
    return probeNumber;
  }

  /** Returns the last probe, or {@code knownNumber} if none follows it. It needs no listing. */
  public int findLastProbe(int knownNumber) throws IOException {
    int probeNumber = knownNumber;
    while (archive.store().getObject(getProbeDirectory() + "/" + formatNumber(probeNumber + 1L))
        != null) {
      probeNumber++;
    }
    return probeNumber;
  }

  public void answerProbe(int probeNumber, int nodeId) throws IOException {
    createMarker(getAnswerDirectory(probeNumber), nodeId);
  }

  /** Returns the nodes that have answered {@code probeNumber}. */
  public List<Integer> listAnswers(int probeNumber) throws IOException {
    return archive.listNumbers(getAnswerDirectory(probeNumber));
  }

  private void createMarker(String directory, int number) throws IOException {
    archive.store().putIfAbsent(directory + "/" + formatNumber(number), new byte[0]);
  }

  private String getAnswerDirectory(int probeNumber) {
    return getDirectory() + "/answers/" + formatNumber(probeNumber);
  }

  private String getProbeDirectory() {
    return getDirectory() + "/probes";
  }

  private String getDirectory() {
    return "standbys/" + name;
  }
}

package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * Loads a cluster with the previous release's independent recorder: its native client, stock
 * producers and consumers, and HTTP commits. A recording has a fixed duration, so overlapping ones
 * cover an upgrade of any duration.
 */
final class UpgradeLoad implements AutoCloseable {
  private static final String PROGRAM = "independent-check/run";
  private static final Duration RECORDING_DURATION = Duration.ofSeconds(60);
  private static final Duration MIN_REMAINING_DURATION = Duration.ofSeconds(15);

  private record Recording(Path directory, Instant startTime, JavaProcess process) {}

  private final TestCluster cluster;
  private final PreviousRelease release;
  private final String serverOption;
  private final List<Recording> recordings = new ArrayList<>();
  private Instant renewalTime = Instant.MIN;

  UpgradeLoad(TestCluster cluster, PreviousRelease release) {
    this.cluster = cluster;
    this.release = release;
    serverOption = "--bootstrap-server=" + cluster.processes().getBootstrapServers();
  }

  /** Returns when a recording has committed, and continues for the next step of the upgrade. */
  void ensureLoad() throws IOException {
    if (Instant.now().isBefore(renewalTime)) {
      return;
    }
    String name = "recording-" + recordings.size();
    Path directory = cluster.directory().resolve(name);
    Instant startTime = Instant.now();
    JavaProcess process =
        release.startProgram(
            PROGRAM,
            "record",
            directory.toString(),
            serverOption,
            "--topic=" + name,
            "--seconds=" + RECORDING_DURATION.toSeconds(),
            "--partitions=6",
            "--rate=40",
            "--threads=20",
            "--processes=1",
            "--compact",
            "--http-url=" + listHttpUrls());
    recordings.add(new Recording(directory, startTime, process));
    renewalTime = startTime.plus(RECORDING_DURATION).minus(MIN_REMAINING_DURATION);
    await()
        .atMost(StockClients.TIMEOUT)
        .ignoreExceptions()
        .until(() -> Files.readString(directory.resolve("load.jsonl")).contains("COMMITTED"));
  }

  /** Waits for the recordings, reads everything again, and checks each history. */
  void checkHistories() throws IOException, InterruptedException {
    for (Recording recording : recordings) {
      String directory = recording.directory().toString();
      recording.process().waitForSuccess();
      release.runProgram(PROGRAM, "reread", directory, serverOption);
      // The declared outage removes only the limits on times, which depend on the machine.
      String outage =
          "--outage=any:%d:%d"
              .formatted(recording.startTime().getEpochSecond(), Instant.now().getEpochSecond());
      assertThat(release.runProgram(PROGRAM, "check", directory, outage)).contains("PASSED");
    }
  }

  private String listHttpUrls() throws IOException {
    List<String> urls = new ArrayList<>();
    for (LocalNode node : cluster.processes().nodes()) {
      urls.add(node.readHttpUrl());
    }
    return String.join(",", urls);
  }

  @Override
  public void close() {
    recordings.forEach(recording -> recording.process().close());
  }
}

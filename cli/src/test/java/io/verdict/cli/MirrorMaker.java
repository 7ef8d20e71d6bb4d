package io.verdict.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs Kafka's MirrorMaker between Verdict and an {@link ApacheKafkaNode}. */
final class MirrorMaker {
  private MirrorMaker() {}

  /** Uses config/mirror-maker-{@code name}.properties. */
  static JavaProcess startProcess(
      Path directory, String name, String kafkaServers, String verdictServers) throws IOException {
    Path source = Path.of("../config/mirror-maker-" + name + ".properties");
    List<String> lines = new ArrayList<>(Files.readAllLines(source));
    lines.addAll(
        List.of(
            "kafka.bootstrap.servers=" + kafkaServers,
            "verdict.bootstrap.servers=" + verdictServers,
            "listeners=http://127.0.0.1:" + FreePorts.reserveRange(1),
            "plugin.discovery=service_load",
            // The Kafka cluster has one node.
            "kafka.config.storage.replication.factor=1",
            "kafka.offset.storage.replication.factor=1",
            "kafka.status.storage.replication.factor=1",
            "replication.factor=-1",
            "checkpoints.topic.replication.factor=-1",
            "offset-syncs.topic.replication.factor=-1"));
    Path file = Files.write(directory.resolve(source.getFileName()), lines);
    return JavaProcess.startProcess(
        directory,
        "kafka-connect",
        List.of("org.apache.kafka.connect.mirror.MirrorMaker", file.toString()));
  }
}

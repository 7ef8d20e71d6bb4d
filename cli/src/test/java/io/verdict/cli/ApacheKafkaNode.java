package io.verdict.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** An Apache Kafka process with both roles, whose clients log in by SCRAM on {@code port}. */
record ApacheKafkaNode(JavaProcess process, int port) implements AutoCloseable {
  private static final String LIBRARY = "kafka-server";

  /** The last block has the values that are fixed in Verdict. */
  private static final String CONFIGURATION =
      """
      node.id=%1$d
      broker.rack=%2$s
      process.roles=broker,controller
      log.dirs=%3$s
      listeners=CLIENT://127.0.0.1:%4$d,INTERNAL://127.0.0.1:%5$d,CONTROLLER://127.0.0.1:%6$d
      listener.security.protocol.map=CLIENT:SASL_PLAINTEXT,INTERNAL:PLAINTEXT,CONTROLLER:PLAINTEXT
      inter.broker.listener.name=INTERNAL
      controller.listener.names=CONTROLLER
      controller.quorum.voters=%1$d@127.0.0.1:%6$d
      sasl.enabled.mechanisms=SCRAM-SHA-256,SCRAM-SHA-512
      listener.name.client.scram-sha-256.sasl.jaas.config=%7$s
      listener.name.client.scram-sha-512.sasl.jaas.config=%7$s
      authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
      super.users=User:admin;User:ANONYMOUS
      offsets.topic.num.partitions=16
      offsets.topic.replication.factor=1
      transaction.state.log.num.partitions=1
      transaction.state.log.replication.factor=1
      transaction.state.log.min.isr=1
      transaction.abort.timed.out.transaction.cleanup.interval.ms=200
      log.index.size.max.bytes=4096

      auto.create.topics.enable=false
      group.consumer.heartbeat.interval.ms=1000
      group.consumer.min.heartbeat.interval.ms=1000
      group.consumer.assignment.interval.ms=0
      group.consumer.assignor.offload.enable=false
      """;

  static ApacheKafkaNode startNode(Path directory, int nodeId, String rack, List<String> users)
      throws IOException, InterruptedException {
    int port = FreePorts.reserveRange(3);
    String configuration =
        CONFIGURATION.formatted(
            nodeId,
            rack,
            directory.resolve("kafka-data"),
            port,
            port + 1,
            port + 2,
            "org.apache.kafka.common.security.scram.ScramLoginModule required;");
    String file =
        Files.writeString(directory.resolve("kafka.properties"), configuration).toString();
    List<String> format =
        new ArrayList<>(List.of("kafka.tools.StorageTool", "format", "-t", "test", "-c", file));
    for (String user : users) {
      format.add("--add-scram");
      format.add(
          "SCRAM-SHA-512=[name=%s,password=%s]".formatted(user, SecureCluster.USER_PASSWORD));
    }
    try (JavaProcess formatter = JavaProcess.startProcess(directory, LIBRARY, format)) {
      formatter.waitForSuccess();
    }
    return new ApacheKafkaNode(
        JavaProcess.startProcess(directory, LIBRARY, List.of("kafka.Kafka", file)), port);
  }

  /** Returns the address of the internal listener, which needs no login. */
  String getAnonymousAddress() {
    return "127.0.0.1:" + (port + 1);
  }

  void waitUntilReady() {
    process.waitForOutput("Kafka Server started");
  }

  @Override
  public void close() {
    process.close();
  }
}

package io.verdict.cli;

import static io.verdict.protocol.ErrorCode.NOT_AUTHORIZED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.verdict.cli.RawNativeClient.Closure;
import io.verdict.client.Aborted;
import io.verdict.client.Committed;
import io.verdict.client.ToolRequests;
import io.verdict.client.Transaction;
import io.verdict.client.TransactionStatus;
import io.verdict.client.Unknown;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictException;
import io.verdict.client.VerdictProducer;
import io.verdict.client.consumer.AtMostOnceConsumer;
import io.verdict.client.consumer.CallNotSentException;
import io.verdict.client.consumer.ReconciliationCause;
import io.verdict.client.consumer.RecordHandler;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.BrokerMessage.Write;
import io.verdict.protocol.message.BrokerMessage.WriteResponse;
import io.verdict.protocol.message.ControllerMessage.DescribeAccess;
import io.verdict.protocol.message.ControllerMessage.Description;
import io.verdict.protocol.message.ControllerMessage.Ping;
import io.verdict.protocol.message.ControllerMessage.Pong;
import io.verdict.protocol.message.CoordinatorMessage;
import io.verdict.protocol.message.CoordinatorMessage.AbortTransaction;
import io.verdict.protocol.message.CoordinatorMessage.CloseProducer;
import io.verdict.protocol.message.CoordinatorMessage.CommitTransaction;
import io.verdict.protocol.message.CoordinatorMessage.GetTransactionStatus;
import io.verdict.protocol.message.GatewayMessage.AttachProducer;
import io.verdict.protocol.message.GatewayMessage.CommitPart;
import io.verdict.protocol.message.GatewayMessage.Forward;
import io.verdict.protocol.message.GatewayMessage.LeaderResponse;
import io.verdict.protocol.message.GatewayMessage.ReturnAddress;
import io.verdict.protocol.message.GatewayMessage.VotingWrite;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.MessageCodec;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.ConnectionHandler.CloseReason;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Handle;
import io.verdict.protocol.transaction.KeyState;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.node.NodeConfig.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Authentication and authorization of the native protocol, against real processes. */
class NativeSecurityIT {
  private static final List<ProducerRecord<String, String>> ORDER =
      List.of(new ProducerRecord<>("orders", "key", "value"));

  private static SecureCluster secure;
  private static Map<String, Object> checkout;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    secure = SecureCluster.startCluster(directory, 1, 1);
    secure.runAdminCommand("topic create orders --partitions 1 --replication-factor 1");
    secure.runAdminCommand("topic create audit --partitions 1 --replication-factor 1");
    checkout =
        secure.createUser(
            "checkout",
            "--operation write --topic orders",
            "--operation describe --topic audit",
            "--operation write --key order- --transactional-id checkout- --prefix");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    secure.checkNodesAndClose();
  }

  @Test
  void rejectsClientsThatDoNotAuthenticate() {
    assertThat(findRejection(Map.of(), null)).contains("requires TLS");
    assertThat(findRejection(secure.createScramProperties("checkout", "wrong-password"), null))
        .contains("invalid SCRAM-SHA-512 credentials");
    assertThat(findRejection(secure.createScramProperties("nobody", "wrong-password"), null))
        .contains("invalid SCRAM-SHA-512 credentials");
    Map<String, Object> anonymous = secure.createScramProperties("a", "b");
    anonymous.put("security.protocol", "SSL");
    assertThat(findRejection(anonymous, null))
        .contains("neither a SCRAM login nor a trusted certificate");
    try (RawNativeClient client =
        connectClient(secure.createCertificateProperties("untrusted"), null)) {
      client.sendMessage(new DescribeAccess(1, 0));
      assertThat(client.receiveEvent(Object.class)).isInstanceOf(Closure.class);
    }
  }

  @Test
  void admitsOnlyNodeCertificatesAsNodes() throws IOException {
    NodeIdentity identity = new NodeIdentity(NodeIdentity.UNKNOWN_CLUSTER_ID, 99, 1, 1);
    assertThat(findRejection(secure.createCertificateProperties("admin"), identity))
        .contains("claims to be a node");
    assertThat(findRejection(checkout, identity)).contains("claims to be a node");
    assertThat(findRejection(secure.createUser("node"), null))
        .contains("invalid SCRAM-SHA-512 credentials");
  }

  @Test
  void auditNeedsReadOnTheCluster() throws IOException {
    String describe = "--operation describe --topic orders --cluster";
    Map<String, Object> viewer = secure.createUser("audit-viewer", describe);
    Map<String, Object> auditor =
        secure.createUser("auditor", describe, "--operation read --cluster");

    assertThat(secure.runCommand(viewer, "audit").error()).contains("NOT_AUTHORIZED");
    try (VerdictAdmin admin = VerdictAdmin.open(viewer)) {
      assertThatThrownBy(() -> new ToolRequests(admin).readDecisions(0, List.of()))
          .hasMessageContaining("NOT_AUTHORIZED");
    }
    assertThat(secure.runCommand(auditor, "audit").output())
        .contains("on 1 replicas. Disagreements: 0");
  }

  @Test
  void backupNeedsReadAndAlterOnTheCluster(@TempDir Path archive) throws IOException {
    String command = "backup create --to " + archive;
    Map<String, Object> reader =
        secure.createUser("cluster-reader", "--operation read --topic * --cluster");
    Map<String, Object> archiver =
        secure.createUser("archiver", "--operation read --cluster", "--operation alter --cluster");

    assertThat(secure.runCommand(reader, command).error()).contains("READ and ALTER");
    assertThat(archive).isEmptyDirectory();
    assertThat(secure.runCommand(archiver, command).output()).contains("Created the restore point");
  }

  @Test
  void refusesAUserNameThatScramCannotTransmit() {
    assertThatThrownBy(() -> secure.createUser("zoë")).hasMessageContaining("only ASCII");
  }

  @Test
  void verifiesTheHostNameByDefault() {
    Address unlisted = new Address("localhost", getControllerAddress().port());
    Map<String, Object> properties = secure.createCertificateProperties("admin");
    try (RawNativeClient client = new RawNativeClient(unlisted, 0, properties, null)) {
      assertThat(client.receiveEvent(Closure.class).detail())
          .contains("TLS handshake failed", "localhost");
    }
    properties.put("ssl.endpoint.identification.algorithm", "");
    try (RawNativeClient client = new RawNativeClient(unlisted, 0, properties, null)) {
      client.exchangeRequest(new Ping(), Pong.class);
    }
  }

  @Test
  void mapsDenialsToHonestOutcomes() {
    try (var producer = openProducer(checkout);
        VerdictAdmin admin = openSuperUser()) {
      assertThat(producer.commitRecords("order-1", ORDER)).isInstanceOf(Committed.class);

      Transaction deniedWrite = producer.beginTransaction();
      producer.sendRecord(deniedWrite, new ProducerRecord<>("audit", "value"));
      assertThat(producer.commitTransaction(deniedWrite))
          .isInstanceOfSatisfying(
              Aborted.class,
              aborted ->
                  assertThat(aborted.detail())
                      .contains("NOT_AUTHORIZED", "write on topic 'audit'"));
      assertThat(deniedWrite.hasDeniedWrite()).isTrue();

      // The denied client cannot tell whether another producer has committed the key.
      assertThat(producer.commitRecords("refund-1", ORDER))
          .isInstanceOfSatisfying(
              Unknown.class,
              unknown ->
                  assertThat(unknown.detail())
                      .contains("NOT_AUTHORIZED", "write on key 'refund-1'"));
      assertThat(admin.lookupKey("refund-1").state()).isEqualTo(KeyState.NOT_FOUND);
    }
    Map<String, Object> foreignId = new HashMap<>(checkout);
    foreignId.put("transactional.id", "refunds-1");
    assertDenied(() -> openProducer(foreignId));
  }

  /** The claims of an at-most-once consumer are such commits. */
  @Test
  void commitsAKeyWithoutAnyPermissionOnATopic() throws IOException {
    try (var producer =
        openProducer(secure.createUser("payments", "--operation write --key charge: --prefix"))) {
      assertThat(producer.commitTransaction(producer.beginTransaction("charge:1")))
          .isInstanceOf(Committed.class);
    }
  }

  /** A group creates the offsets topic, which the shared cluster's audit does not expect. */
  @Test
  void chargesWithOnlyTheDocumentedPermissions(@TempDir Path directory) throws Exception {
    try (SecureCluster cluster = SecureCluster.startCluster(directory, 1, 1)) {
      checkCharges(cluster);
    }
  }

  /** The second record's claim is a duplicate, so every kind of request is sent. */
  private static void checkCharges(SecureCluster cluster) throws IOException {
    cluster.runAdminCommand("topic create charged --partitions 1 --replication-factor 1");
    try (var producer =
        openProducer(cluster.createUser("shop", "--operation write --topic charged"))) {
      Transaction transaction = producer.beginTransaction();
      for (String value : List.of("first", "second")) {
        producer.sendRecord(transaction, new ProducerRecord<>("charged", "order", value));
      }
      assertThat(producer.commitTransaction(transaction)).isInstanceOf(Committed.class);
    }
    Map<String, Object> properties =
        cluster.createUser(
            "charger",
            "--operation read --topic charged --group charges",
            "--operation read --group charges.completed",
            "--operation write --key claim: --prefix");
    assertThat(cluster.runCommand(properties, "key cutover now").error())
        .contains("alter on the cluster");
    properties.put("group.id", "charges");
    properties.put("key.deserializer", StringDeserializer.class);
    properties.put("value.deserializer", StringDeserializer.class);
    List<String> calls = new ArrayList<>();
    RecordHandler<String, String> handler =
        new RecordHandler<>() {
          @Override
          public String getIdempotencyKey(ConsumerRecord<String, String> order) {
            return "claim:" + order.key();
          }

          @Override
          public void processRecord(ConsumerRecord<String, String> order) {
            calls.add(order.value());
            if (calls.size() == 1) {
              throw new CallNotSentException("Injected", null);
            }
          }

          @Override
          public void reconcileRecord(
              ConsumerRecord<String, String> order, ReconciliationCause cause) {
            calls.add(cause.reason() + " " + order.value());
          }
        };

    try (var consumer =
        AtMostOnceConsumer.open(properties, List.of("charged"), handler, Runnable::run)) {
      await()
          .pollInSameThread()
          .atMost(Duration.ofMinutes(1))
          .until(() -> consumer.processRecords(Duration.ofMillis(100)) > 0 && calls.size() == 3);
    }

    assertThat(calls).containsExactly("first", "first", "ALREADY_CLAIMED second");
  }

  @Test
  void namesTheMissingPermission() throws IOException {
    Map<String, Object> reader =
        secure.createUser("order-reader", "--operation read --topic orders");
    assertThatThrownBy(() -> openProducer(reader))
        .hasMessageContaining("write on any topic or key");
    try (VerdictAdmin admin = VerdictAdmin.open(reader)) {
      assertThatThrownBy(() -> admin.lookupKey("order-1"))
          .hasMessageContaining("describe on key 'order-1'");
      assertThatThrownBy(() -> admin.resolveKey("order-1"))
          .hasMessageContaining("resolve on key 'order-1'");
    }
    reader.put("transactional.id", "refunds-1");
    assertThatThrownBy(() -> openProducer(reader))
        .hasMessageContaining("write on transactional id 'refunds-1'");
  }

  @Test
  void keepsOtherPrincipalsOutOfATransaction() throws IOException {
    Map<String, Object> other =
        secure.createUser("other", "--operation all --topic * --key * --transactional-id *");
    try (var producer = openProducer(checkout)) {
      Transaction transaction = beginOrder(producer);
      TransactionId id = transaction.getHandle().transactionId();
      int shardGroupId = GroupIds.getShardGroupId(id.shard());
      try (RawNativeClient shard =
          new RawNativeClient(getControllerAddress(), shardGroupId, other, null)) {
        shard.sendMessage(new CloseProducer(id.producerId(), id.epoch()));
        for (Message request :
            List.of(
                new CommitTransaction(id, new int[0], null),
                new AbortTransaction(id, new int[0], AbortReason.REQUESTED),
                new AbortTransaction(id, new int[0], AbortReason.RESOLVED),
                new GetTransactionStatus(id))) {
          assertThat(
                  shard
                      .exchangeRequest(request, CoordinatorMessage.TransactionStatus.class)
                      .error())
              .isEqualTo(NOT_AUTHORIZED);
        }
      }
      int groupId = GroupIds.FIRST_PARTITION;
      byte[] batch =
          Utils.toArray(
              MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1])).buffer());
      try (RawNativeClient broker =
          new RawNativeClient(
              secure.cluster().processes().getNode(2).config().listener(), groupId, other, null)) {
        assertThat(
                broker
                    .exchangeRequest(
                        new Write(groupId, id, 1, 1, 1_000, batch), WriteResponse.class)
                    .error())
            .isEqualTo(NOT_AUTHORIZED);
        broker.exchangeRequest(new AttachProducer(Long.MAX_VALUE), Description.class);
        byte[] commit = MessageCodec.INSTANCE.encode(new CommitTransaction(id, new int[0], null));
        byte[] votingWrite =
            MessageCodec.INSTANCE.encode(
                new VotingWrite(
                    new Write(groupId, id, 1, 1, 1_000, batch),
                    new CommitPart(0, 1, commit),
                    new ReturnAddress(0, 0, 0)));
        for (Forward forward :
            List.of(
                new Forward(GroupIds.getShardGroupId(id.shard()), commit),
                new Forward(groupId, votingWrite))) {
          assertThat(
                  MessageCodec.INSTANCE.decode(
                      broker.exchangeRequest(forward, LeaderResponse.class).message()))
              .hasFieldOrPropertyWithValue("error", NOT_AUTHORIZED);
        }
      }
      assertThat(producer.commitTransaction(transaction)).isInstanceOf(Committed.class);
    }
  }

  @Test
  void authorizesARequestThatAFollowerForwards(@TempDir Path directory) throws Exception {
    try (SecureCluster controllers = SecureCluster.startCluster(directory, 3, 1);
        var producer = openProducer(controllers.createCertificateProperties("admin"))) {
      controllers.waitForMetadata();
      TransactionId id = producer.beginTransaction().getHandle().transactionId();
      Message resolution = new AbortTransaction(id, new int[0], AbortReason.RESOLVED);
      for (LocalNode node : controllers.cluster().processes().getNodes(Role.CONTROLLER)) {
        try (RawNativeClient client =
            new RawNativeClient(
                node.config().listener(),
                GroupIds.getShardGroupId(id.shard()),
                controllers.createCertificateProperties("reader"),
                null)) {
          // A follower answers NOT_LEADER itself, and then relays the leader's answer.
          await()
              .until(
                  () ->
                      client
                              .exchangeRequest(
                                  resolution, CoordinatorMessage.TransactionStatus.class)
                              .error()
                          == NOT_AUTHORIZED);
        }
      }
    }
  }

  @Test
  void separatesReadingFromResolving() throws IOException {
    Map<String, Object> support =
        secure.createUser(
            "support", "--operation describe --transactions-of User:checkout --key *");
    try (var producer = openProducer(checkout);
        VerdictAdmin admin = VerdictAdmin.open(support)) {
      TransactionHandle handle = beginOrder(producer).getHandle();
      assertThat(admin.getStatus(handle).state()).isEqualTo(TransactionStatus.State.OPEN);
      assertThat(admin.lookupKey("order-2").state()).isEqualTo(KeyState.NOT_FOUND);
      assertDenied(() -> admin.resolveOutcome(handle));
      assertDenied(() -> admin.resolveKey("order-2"));
      assertThat(admin.getStatus(handle).state()).isEqualTo(TransactionStatus.State.OPEN);

      secure.runAdminCommand(
          "acl add --principal User:support --operation resolve --transactions-of User:checkout --key *");
      secure.waitForMetadata();
      assertThat(admin.resolveOutcome(handle)).isInstanceOf(Aborted.class);
      assertThat(admin.resolveKey("order-2").state()).isEqualTo(KeyState.CLOSED);
    }
  }

  @Test
  void resolvesAfterRestartWithoutABroker() throws IOException {
    Map<String, Object> resolver =
        secure.createUser("resolver", "--operation resolve --transactions-of *");
    Map<String, Object> withoutAcls = secure.createUser("without-acls");
    Handle handle;
    try (var producer = openProducer(checkout)) {
      handle = producer.commitTransaction(beginOrder(producer)).handle();
    }
    LocalCluster processes = secure.cluster().processes();
    processes.killCluster();
    try {
      processes.getNode(1).startProcess();
      for (Map<String, Object> properties : List.of(resolver, checkout)) {
        try (VerdictAdmin admin = VerdictAdmin.open(properties)) {
          assertThat(admin.resolveOutcome(handle)).isInstanceOf(Committed.class);
        }
      }
      try (VerdictAdmin admin = VerdictAdmin.open(withoutAcls)) {
        assertDenied(() -> admin.resolveOutcome(handle));
      }
    } finally {
      processes.startCluster();
    }
  }

  @Test
  void showsTopicsWhileTheyMayBeDescribed() throws IOException {
    String acl = " --principal User:reader --operation read --topic audit";
    try (VerdictAdmin admin = VerdictAdmin.open(secure.createCertificateProperties("reader"))) {
      assertThat(admin.listTopics()).isEmpty();
      secure.runAdminCommand("acl add" + acl);
      assertThat(secure.runAdminCommand("acl list"))
          .contains("allow User:reader READ on TOPIC audit");
      await().untilAsserted(() -> assertThat(admin.listTopics()).containsExactly("audit"));
      secure.runAdminCommand("acl remove" + acl);
      await().untilAsserted(() -> assertThat(admin.listTopics()).isEmpty());
    }
  }

  @Test
  void deniesAdministration() {
    try (VerdictAdmin admin = VerdictAdmin.open(checkout)) {
      assertDenied(() -> admin.createTopic("new", 1, Map.of()));
      assertDenied(() -> admin.deleteTopic("orders"));
      assertDenied(() -> admin.growTopic("orders", 2));
      assertDenied(() -> admin.configureTopic("orders", Map.of("retention.ms", "1"), List.of()));
      assertDenied(() -> admin.performOperation(new AdminOperation.CreateAcls(List.of())));
      assertDenied(new ToolRequests(admin)::describeAccess);
      assertDenied(admin::listOpenTransactions);
    }
  }

  @Test
  void rejectsADeletedUser() throws IOException {
    Map<String, Object> former = secure.createUser("former");
    assertThat(secure.runAdminCommand("user list")).contains("former SCRAM-SHA-512");
    secure.runAdminCommand("user delete former");
    secure.waitForMetadata();
    assertThat(findRejection(former, null)).contains("invalid SCRAM-SHA-512 credentials");
  }

  @Test
  void replacesThePasswordOfEveryMechanism() throws IOException {
    Map<String, Object> former = secure.createUser("rotated");
    Path passwordFile = Files.writeString(secure.directory().resolve("new-password"), "new-secret");
    secure.runAdminCommand(
        "user set rotated --mechanism SCRAM-SHA-256 --password-file " + passwordFile);
    secure.waitForMetadata();

    assertThat(findRejection(former, null)).contains("invalid SCRAM-SHA-512 credentials");
    assertThat(
            secure
                .runCommand(secure.createScramProperties("rotated", "new-secret"), "topic list")
                .exitCode())
        .isZero();
  }

  @Test
  void keepsSecretsOutOfConfigurationErrors() throws IOException {
    Map<String, Object> properties = new HashMap<>(checkout);
    properties.put("sasl.jaas.config", "Module required username=a password=b leaked-secret;");
    assertThat(secure.runCommand(properties, "topic list").error())
        .contains("sasl.jaas.config must be")
        .doesNotContain("leaked");
    properties.put("ssl.truststore.password", "leaked-secret");
    assertThat(secure.runCommand(properties, "topic list").error())
        .contains("trust.p12")
        .doesNotContain("leaked");
  }

  private static Transaction beginOrder(VerdictProducer<String, String> producer) {
    Transaction transaction = producer.beginTransaction();
    producer.sendRecord(transaction, ORDER.get(0));
    producer.flushTransaction(transaction);
    return transaction;
  }

  private static void assertDenied(ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            VerdictException.class,
            failure -> assertThat(failure.getErrorCode()).isEqualTo(NOT_AUTHORIZED));
  }

  private static String findRejection(
      Map<String, Object> properties, @Nullable NodeIdentity identity) {
    try (RawNativeClient client = connectClient(properties, identity)) {
      Closure closure = client.receiveEvent(Closure.class);
      assertThat(closure.reason()).as(closure.detail()).isEqualTo(CloseReason.REJECTED);
      return closure.detail();
    }
  }

  private static RawNativeClient connectClient(
      Map<String, Object> properties, @Nullable NodeIdentity identity) {
    return new RawNativeClient(getControllerAddress(), 0, properties, identity);
  }

  private static Address getControllerAddress() {
    return secure.cluster().processes().getNode(1).config().listener();
  }

  private static VerdictAdmin openSuperUser() {
    return VerdictAdmin.open(secure.createCertificateProperties("admin"));
  }

  private static VerdictProducer<String, String> openProducer(Map<String, Object> properties) {
    return VerdictProducer.open(properties, new StringSerializer(), new StringSerializer());
  }
}

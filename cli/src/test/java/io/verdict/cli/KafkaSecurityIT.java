package io.verdict.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.verdict.client.VerdictAdmin;
import io.verdict.protocol.net.Address;
import io.verdict.server.kafka.connection.RequestGuard;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import javax.security.auth.callback.NameCallback;
import javax.security.auth.callback.PasswordCallback;
import javax.security.sasl.SaslClient;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.consumer.SubscriptionPattern;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.scram.internals.ScramSaslClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Authentication and authorization of Apache Kafka's Java clients, against real processes. */
class KafkaSecurityIT {
  private static final TopicPartition ORDERS = new TopicPartition("orders", 0);

  private static SecureCluster secure;
  private static StockClients clients;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    secure = SecureCluster.startCluster(directory, 1, 3);
    clients = new StockClients(secure.cluster());
    secure.runAdminCommand("topic create orders --partitions 1");
    secure.runAdminCommand("topic create audit --partitions 1");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    secure.checkNodesAndClose();
  }

  /** A new API fails this test until RequestGuard has a rule for it. */
  @Test
  void hasRuleForEveryAdvertisedApi() throws IOException {
    try (RawKafkaClient client = connectWithoutCertificate()) {
      assertThat(
              client
                  .exchangeRequest(new ApiVersionsRequestData(), 0, ApiVersionsResponseData.class)
                  .apiKeys())
          .map(api -> ApiKeys.forId(api.apiKey()))
          .isNotEmpty()
          .allMatch(RequestGuard::hasRule);
    }
  }

  @Test
  void answersNothingElseBeforeAuthentication() throws IOException {
    try (RawKafkaClient client = connectWithoutCertificate()) {
      client.sendRequest(new MetadataRequestData(), 4);
      assertThat(client.readUntilClosed()).isEmpty();
    }
    try (Admin admin = Admin.create(secure.createScramProperties("nobody", "wrong-password"))) {
      assertThatThrownBy(() -> admin.listTopics().names().get())
          .hasCauseInstanceOf(SaslAuthenticationException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 249, 495, 3_500})
  void refusesInvalidScramTokens(int nameLength) throws IOException {
    try (RawKafkaClient client = connectWithoutCertificate()) {
      client.exchangeRequest(
          new SaslHandshakeRequestData().setMechanism("SCRAM-SHA-512"),
          1,
          SaslHandshakeResponseData.class);
      byte[] token = ("n,,n=" + "a".repeat(nameLength) + ",r=nonce").getBytes(UTF_8);
      assertThat(
              client
                  .exchangeRequest(
                      new SaslAuthenticateRequestData().setAuthBytes(token),
                      2,
                      SaslAuthenticateResponseData.class)
                  .errorCode())
          .isEqualTo(Errors.SASL_AUTHENTICATION_FAILED.code());
      assertThat(client.readUntilClosed()).isEmpty();
    }
  }

  @Test
  void matchesASubscriptionPatternOnlyWithPermittedTopics() throws IOException {
    Map<String, Object> subscriber =
        secure.createUser("subscriber", "--operation read --topic orders --group patterns");
    subscriber.putAll(
        Map.of(
            "group.id", "patterns", "group.protocol", "consumer", "auto.offset.reset", "latest"));
    try (var consumer = clients.openConsumer(subscriber)) {
      consumer.subscribe(new SubscriptionPattern("orders|audit"));
      await()
          .atMost(StockClients.TIMEOUT)
          .pollInSameThread()
          .until(
              () -> {
                consumer.poll(Duration.ofMillis(100));
                return !consumer.assignment().isEmpty();
              });
      assertThat(consumer.assignment()).containsExactly(ORDERS);
    }
  }

  /** The brokers' own principal, with which they forward, has every permission. */
  @Test
  void forwardsOnlyWhatTheClientOfAProxyMayDo() throws Exception {
    secure.runAdminCommand("topic create proxied --partitions 1");
    secure.createUser("proxied", "--operation write --topic proxied");

    for (int nodeId = 2; nodeId <= 4; nodeId++) {
      try (RawKafkaClient client = connectWithoutCertificate(nodeId)) {
        logIn(client, "proxied");
        assertThat(produceRecord(client, "proxied")).isEqualTo(Errors.NONE);
        assertThat(produceRecord(client, "audit")).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
        FetchTopic topic =
            new FetchTopic().setTopic("proxied").setPartitions(List.of(new FetchPartition()));
        FetchResponseData response =
            client.exchangeRequest(
                new FetchRequestData().setTopics(List.of(topic)), 11, FetchResponseData.class);
        assertThat(response.responses().get(0).partitions().get(0).errorCode())
            .isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED.code());
      }
    }
  }

  @Test
  void commitsAndConsumesUntilReadIsRevoked() throws IOException {
    Map<String, Object> checkout =
        secure.createUser(
            "checkout", "--operation write --topic orders --transactional-id checkout-1");
    checkout.put("transactional.id", "checkout-1");
    try (var producer = clients.openProducer(checkout)) {
      producer.initTransactions();
      StockClients.beginTransaction(producer, "orders", "paid");
      producer.commitTransaction();
    }
    secure.runAdminCommand(
        "acl add --principal User:reader --operation read,describe --topic orders --group shipping");
    secure.waitForMetadata();
    Map<String, Object> reader = secure.createCertificateProperties("reader");
    reader.putAll(
        Map.of(
            "group.id", "shipping", "auto.offset.reset", "earliest", "enable.auto.commit", false));
    // The revocation must arrive while a fetch is waiting.
    reader.put("fetch.max.wait.ms", 5_000);
    try (var consumer = clients.openConsumer(reader)) {
      assertThat(consumer.listTopics()).containsOnlyKeys("orders");
      consumer.subscribe(List.of("orders"));
      List<String> values = new ArrayList<>();
      await()
          .atMost(StockClients.TIMEOUT)
          .pollInSameThread()
          .until(
              () -> {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
                return !values.isEmpty();
              });
      assertThat(values).containsExactly("paid");
      consumer.commitSync();

      secure.runAdminCommand("acl remove --principal User:reader --operation read --topic orders");
      assertThatThrownBy(() -> consumer.poll(StockClients.TIMEOUT))
          .isInstanceOf(TopicAuthorizationException.class);
    }
  }

  @Test
  void closesTheConnectionsOfADeletedUser() throws IOException {
    Map<String, Object> user =
        secure.createUser("deleted", "--operation describe --topic orders --key *");
    user.put("default.api.timeout.ms", 3_000);

    try (var consumer = clients.openConsumer(user);
        VerdictAdmin admin = VerdictAdmin.open(user)) {
      assertThat(consumer.listTopics()).containsOnlyKeys("orders");
      assertThat(admin.lookupKey("order").winner()).isNull();

      secure.runAdminCommand("user delete deleted");

      await()
          .atMost(StockClients.TIMEOUT)
          .pollInSameThread()
          .untilAsserted(
              () -> {
                assertThatThrownBy(consumer::listTopics)
                    .isInstanceOf(SaslAuthenticationException.class);
                assertThatThrownBy(() -> admin.lookupKey("order"))
                    .hasMessageContaining("Authentication failed");
              });
    }
  }

  @Test
  void deniesWhatNoAclAllows() throws IOException {
    Map<String, Object> limited =
        secure.createUser(
            "limited",
            "--operation write --topic audit",
            "--operation describe --topic orders --transactional-id other");
    try (var producer = clients.openProducer(limited)) {
      assertThat(producer.send(new ProducerRecord<>("audit", "value")))
          .succeedsWithin(StockClients.TIMEOUT);
      for (String topic : List.of("orders", "absent")) {
        assertThatThrownBy(() -> producer.send(new ProducerRecord<>(topic, "value")).get())
            .hasCauseInstanceOf(TopicAuthorizationException.class);
      }
    }
    try (Admin admin = Admin.create(limited)) {
      ConfigResource orders = new ConfigResource(ConfigResource.Type.TOPIC, "orders");
      for (KafkaFuture<?> result :
          List.of(
              admin.createTopics(List.of(new NewTopic("new", 1, (short) 1))).all(),
              admin.deleteTopics(List.of("orders")).all(),
              admin.createPartitions(Map.of("orders", NewPartitions.increaseTo(2))).all(),
              admin.describeConfigs(List.of(orders)).all(),
              admin.incrementalAlterConfigs(Map.of(orders, List.of())).all(),
              admin.alterPartitionReassignments(Map.of(ORDERS, Optional.empty())).all(),
              admin.listPartitionReassignments().reassignments(),
              admin.describeProducers(List.of(ORDERS)).all(),
              admin.describeTransactions(List.of("checkout-1")).all(),
              admin.fenceProducers(List.of("other")).all(),
              admin.describeConsumerGroups(List.of("shipping")).all(),
              admin.describeAcls(AclBindingFilter.ANY).values(),
              admin.createAcls(List.of(createBinding("User:limited"))).all(),
              admin.deleteAcls(List.of(AclBindingFilter.ANY)).all(),
              admin.describeUserScramCredentials().all(),
              admin.alterUserScramCredentials(List.of(createUpsertion("limited"))).all())) {
        assertThatThrownBy(result::get).hasCauseInstanceOf(AuthorizationException.class);
      }
      assertThat(admin.listTransactions().all())
          .succeedsWithin(StockClients.TIMEOUT)
          .isEqualTo(List.of());
    }
  }

  @Test
  void managesAclsAndUsersThroughKafkaApis() throws Exception {
    AclBinding binding = createBinding("User:managed");
    try (Admin admin = Admin.create(secure.createCertificateProperties("admin"))) {
      admin.alterUserScramCredentials(List.of(createUpsertion("managed"))).all().get();
      admin.createAcls(List.of(binding)).all().get();
      secure.waitForMetadata();
      assertThat(admin.describeUserScramCredentials().users().get()).contains("managed");
      assertThat(admin.describeAcls(binding.toFilter()).values().get()).containsExactly(binding);
      try (VerdictAdmin managed =
          VerdictAdmin.open(secure.createScramProperties("managed", SecureCluster.USER_PASSWORD))) {
        assertThat(managed.listTopics()).contains("audit").doesNotContain("orders");
      }
      assertThat(admin.deleteAcls(List.of(binding.toFilter())).all().get())
          .containsExactly(binding);
      secure.waitForMetadata();
      assertThat(admin.describeAcls(binding.toFilter()).values().get()).isEmpty();
    }
  }

  private static AclBinding createBinding(String principal) {
    return new AclBinding(
        new ResourcePattern(ResourceType.TOPIC, "aud", PatternType.PREFIXED),
        new AccessControlEntry(principal, "*", AclOperation.READ, AclPermissionType.ALLOW));
  }

  private static UserScramCredentialUpsertion createUpsertion(String user) {
    return new UserScramCredentialUpsertion(
        user,
        new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_512, 4096),
        SecureCluster.USER_PASSWORD);
  }

  private static void logIn(RawKafkaClient client, String user) throws Exception {
    client.exchangeRequest(
        new SaslHandshakeRequestData().setMechanism("SCRAM-SHA-512"),
        1,
        SaslHandshakeResponseData.class);
    SaslClient sasl =
        new ScramSaslClient(
            org.apache.kafka.common.security.scram.internals.ScramMechanism.SCRAM_SHA_512,
            callbacks -> {
              if (callbacks[0] instanceof NameCallback name) {
                name.setName(user);
              } else if (callbacks[0] instanceof PasswordCallback password) {
                password.setPassword(SecureCluster.USER_PASSWORD.toCharArray());
              }
            });
    byte[] token = sasl.evaluateChallenge(new byte[0]);
    while (!sasl.isComplete()) {
      SaslAuthenticateRequestData request = new SaslAuthenticateRequestData().setAuthBytes(token);
      token =
          sasl.evaluateChallenge(
              client.exchangeRequest(request, 1, SaslAuthenticateResponseData.class).authBytes());
    }
  }

  private static Errors produceRecord(RawKafkaClient client, String topicName) throws IOException {
    MemoryRecords batch =
        MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1]));
    ProduceRequestData request = new ProduceRequestData().setAcks((short) -1);
    request
        .topicData()
        .add(
            new TopicProduceData()
                .setName(topicName)
                .setPartitionData(List.of(new PartitionProduceData().setRecords(batch))));
    ProduceResponseData response = client.exchangeRequest(request, 7, ProduceResponseData.class);
    return Errors.forCode(
        response.responses().iterator().next().partitionResponses().get(0).errorCode());
  }

  private static RawKafkaClient connectWithoutCertificate() throws IOException {
    return connectWithoutCertificate(2);
  }

  private static RawKafkaClient connectWithoutCertificate(int nodeId) throws IOException {
    Address address = secure.cluster().processes().getNode(nodeId).config().listener();
    return new RawKafkaClient(
        secure.createTrustingSocketFactory().createSocket(address.host(), address.port()));
  }
}

package io.verdict.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.cluster.MetadataFollower;
import io.verdict.protocol.message.ControllerMessage.MetadataUpdate;
import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.protocol.metadata.MetadataDelta.Change;
import io.verdict.protocol.metadata.MetadataImage;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.security.Acl;
import io.verdict.protocol.security.Operation;
import io.verdict.protocol.security.ResourceType;
import io.verdict.protocol.security.ScramUser;
import io.verdict.server.partition.RecordingConnection;
import io.verdict.server.security.AccessPolicy;
import io.verdict.server.security.Authorizer;
import io.verdict.testkit.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What clients with different principals receive. Each tenant has a user and a topic prefix. */
class MetadataFeedTest {
  private final Simulator simulator = new Simulator(1);
  private final EventLoop loop = simulator.startProcess("node", 1).getLoops().get(0);
  private final MetadataImage image = new MetadataImage();
  private final Authorizer authorizer = new Authorizer(new AccessPolicy(true, Set.of()), image);
  private final MetadataFeed feed = new MetadataFeed(loop, image, authorizer);

  @Test
  void sendsASnapshotOnlyToThePrincipalWhoseTopicAclsChanged() {
    List<RecordingConnection> clients = subscribeTenants(2);

    applyChanges(new MetadataDelta.RemoveTopic(createTopic("tenant-0.orders").topicId()));
    applyChanges(new MetadataDelta.RemoveVerifier(new ScramUser("tenant-0", "SCRAM-SHA-256")));
    applyChanges(new MetadataDelta.AddAcls(List.of(createAcl(getPrincipal(1), "other"))));
    publishUpdates();

    assertThat(clients).map(MetadataFeedTest::countSnapshots).containsExactly(1L, 2L);
  }

  @Test
  void sendsNoSnapshotToARestrictedProducerThatAttachesWithCurrentMetadata() {
    createTopic("first");
    RecordingConnection producer = new RecordingConnection(null, getPrincipal(0));
    RecordingConnection admin = new RecordingConnection(null, getPrincipal(0));
    loop.execute(() -> feed.addProducer(producer, image.getVersion()));
    loop.execute(() -> feed.addSubscriber(admin, image.getVersion()));
    publishUpdates();

    createTopic("second");
    publishUpdates();

    assertThat(producer.responses).hasSize(1);
    assertThat(List.of(producer, admin))
        .map(MetadataFeedTest::countSnapshots)
        .containsExactly(0L, 1L);
  }

  @Test
  void yieldsBetweenLargeSnapshotsAndDelaysNoOtherPrincipalsDelta() {
    IntStream.range(0, 5_000).forEach(index -> createTopic("unrelated-topic-" + index));
    List<RecordingConnection> clients = subscribeTenants(20);
    RecordingConnection unaffected = clients.get(19);
    for (int tenant = 0; tenant < 19; tenant++) {
      applyChanges(new MetadataDelta.AddAcls(List.of(createAcl(getPrincipal(tenant), "other"))));
    }

    loop.execute(
        () -> {
          feed.publishUpdates();
          assertThat(clients).filteredOn(client -> countSnapshots(client) == 2).hasSize(1);
          assertThat(buildImage(unaffected).getVersion()).isEqualTo(image.getVersion());
        });
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(clients).filteredOn(client -> countSnapshots(client) == 2).hasSize(19);
  }

  @Test
  void keepsEachImageEqualToItsVisibleTopicsAcrossSeveralDeltas() {
    List<RecordingConnection> clients = subscribeTenants(3);
    Random random = new Random(1);
    for (int round = 0; round < 200; round++) {
      IntStream.range(0, 1 + random.nextInt(8)).forEach(unused -> applyRandomChange(random));
      publishUpdates();

      for (RecordingConnection client : clients) {
        String principal = client.getPeer().principal();
        List<String> expected =
            describeTopics(image).stream()
                .filter(
                    name ->
                        authorizer.isAllowed(
                            principal, Operation.DESCRIBE, ResourceType.TOPIC, name))
                .toList();
        assertThat(describeTopics(buildImage(client))).isEqualTo(expected);
      }
    }
  }

  private void applyRandomChange(Random random) {
    String name = "tenant-%d.%d".formatted(random.nextInt(3), random.nextInt(2));
    TopicMetadata topic = image.getTopic(name);
    if (random.nextInt(10) == 0) {
      String principal = random.nextBoolean() ? Acl.ANY_PRINCIPAL : getPrincipal(random.nextInt(3));
      Acl acl = createAcl(principal, name);
      applyChanges(
          random.nextInt(3) == 0
              ? new MetadataDelta.AddAcls(List.of(acl))
              : new MetadataDelta.RemoveAcls(List.of(acl)));
    } else if (topic == null) {
      createTopic(name);
    } else if (random.nextBoolean()) {
      applyChanges(createAppointment(topic));
    } else {
      applyChanges(new MetadataDelta.RemoveTopic(topic.topicId()));
    }
  }

  /** Each description starts with the topic's name, so it matches the same prefixes. */
  private static List<String> describeTopics(MetadataImage metadata) {
    List<String> descriptions = new ArrayList<>();
    for (TopicMetadata topic : metadata.getTopics()) {
      PartitionMetadata partition = metadata.getPartition(topic.groupIds()[0]);
      descriptions.add(topic.name() + " " + topic.topicId() + " " + partition.leaderEpoch());
    }
    return descriptions;
  }

  private List<RecordingConnection> subscribeTenants(int tenantCount) {
    List<RecordingConnection> clients = new ArrayList<>();
    for (int tenant = 0; tenant < tenantCount; tenant++) {
      Acl acl = createAcl(getPrincipal(tenant), "tenant-" + tenant + ".");
      applyChanges(new MetadataDelta.AddAcls(List.of(acl)));
      clients.add(new RecordingConnection(null, getPrincipal(tenant)));
    }
    loop.execute(() -> clients.forEach(client -> feed.addSubscriber(client, 0)));
    publishUpdates();
    return clients;
  }

  private TopicMetadata createTopic(String name) {
    int groupId = image.getNextGroupId();
    TopicMetadata topic =
        new TopicMetadata(new UUID(1, groupId), name, new int[] {groupId}, Map.of());
    applyChanges(new MetadataDelta.SetTopic(topic), createAppointment(topic));
    return topic;
  }

  private Change createAppointment(TopicMetadata topic) {
    int[] leaderEpochs = {(int) image.getVersion() + 1};
    return new MetadataDelta.SetLeader(topic.groupIds(), leaderEpochs, 1, 1);
  }

  private void applyChanges(Change... changes) {
    long baseVersion = image.getVersion();
    MetadataDelta delta = new MetadataDelta(List.of(changes));
    image.applyDelta(baseVersion + 1, delta);
    feed.addDelta(baseVersion, delta);
  }

  private void publishUpdates() {
    loop.execute(feed::publishUpdates);
    simulator.runFor(Duration.ofSeconds(1));
  }

  private static MetadataImage buildImage(RecordingConnection client) {
    MetadataFollower follower = new MetadataFollower();
    client.responses.forEach(update -> follower.applyUpdate((MetadataUpdate) update));
    return follower.getImage();
  }

  private static long countSnapshots(RecordingConnection client) {
    return client.responses.stream()
        .filter(update -> ((MetadataUpdate) update).baseVersion() == 0)
        .count();
  }

  private static String getPrincipal(int tenant) {
    return "User:tenant-" + tenant;
  }

  private static Acl createAcl(String principal, String prefix) {
    return new Acl(principal, Operation.WRITE, ResourceType.TOPIC, prefix, true, false);
  }
}

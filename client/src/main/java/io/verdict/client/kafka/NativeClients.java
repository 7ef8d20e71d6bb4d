package io.verdict.client.kafka;

import io.verdict.client.OutcomeProducer;
import io.verdict.client.OutcomeResolver;
import io.verdict.client.TopicDescription;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictException;
import io.verdict.client.VerdictProducer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** Opens the native clients of a {@link VerdictKafkaProducer}. Tests substitute a mock. */
class NativeClients {
  private final Map<String, Object> properties;
  private volatile @Nullable VerdictProducer<byte[], byte[]> producer;
  private @Nullable VerdictAdmin admin;
  private boolean isClosed;

  NativeClients(Map<String, Object> properties) {
    this.properties = properties;
  }

  OutcomeProducer<byte[], byte[]> openProducer() {
    try {
      VerdictProducer<byte[], byte[]> opened =
          VerdictProducer.open(properties, new ByteArraySerializer(), new ByteArraySerializer());
      producer = opened;
      return opened;
    } catch (VerdictException failure) {
      throw convertException(failure);
    }
  }

  OutcomeResolver getResolver() {
    return getAdmin();
  }

  List<PartitionInfo> listPartitions(String topic) {
    try {
      TopicDescription description = getAdmin().describeTopic(topic);
      Map<Integer, Node> nodes = new HashMap<>();
      getAdmin()
          .describeCluster()
          .brokers()
          .forEach(
              broker ->
                  nodes.put(
                      broker.nodeId(),
                      new Node(
                          broker.nodeId(),
                          broker.address().host(),
                          broker.address().port(),
                          broker.rack())));
      List<PartitionInfo> result = new ArrayList<>();
      for (TopicDescription.Partition partition : description.partitions()) {
        Node[] replicas =
            partition.replicaIds().stream()
                .map(nodeId -> nodes.getOrDefault(nodeId, new Node(nodeId, "", -1)))
                .toArray(Node[]::new);
        result.add(
            new PartitionInfo(
                topic,
                partition.partition(),
                nodes.get(partition.leaderId()),
                replicas,
                new Node[0]));
      }
      return result;
    } catch (VerdictException failure) {
      throw convertException(failure);
    }
  }

  synchronized void closeAdmin() {
    isClosed = true;
    if (admin != null) {
      admin.close();
    }
  }

  /** Most producers never need it, and it has a thread and a connection to each controller. */
  private synchronized VerdictAdmin getAdmin() {
    if (isClosed) {
      throw new IllegalStateException("The producer is closed");
    }
    if (admin == null) {
      Map<String, Object> adminProperties = new HashMap<>(properties);
      VerdictProducer<byte[], byte[]> opened = producer;
      if (opened != null) {
        // The configured servers may have stopped since the producer connected.
        adminProperties.put("bootstrap.servers", String.join(",", opened.listNodeAddresses()));
      }
      admin = VerdictAdmin.open(adminProperties);
    }
    return admin;
  }

  private static KafkaException convertException(VerdictException failure) {
    return switch (failure.getErrorCode()) {
      case TIMED_OUT, NO_QUORUM -> new TimeoutException(failure.getMessage(), failure);
      case NOT_AUTHORIZED -> new AuthorizationException(failure.getMessage(), failure);
      case UNKNOWN_TOPIC -> new UnknownTopicOrPartitionException(failure.getMessage(), failure);
      case PRODUCER_FENCED -> new ProducerFencedException(failure.getMessage());
      default -> new KafkaException(failure.getMessage(), failure);
    };
  }
}

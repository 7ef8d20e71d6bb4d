package io.verdict.bench.fault;

import io.verdict.client.ClusterStatus;
import io.verdict.client.VerdictAdmin;
import io.verdict.protocol.message.FaultMessage;
import io.verdict.protocol.message.FaultMessage.FaultStatus;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterDescription.Controller;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.ConnectionHandler.CloseReason;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.netty.NettyLoop;
import io.verdict.protocol.netty.NettyNetwork;
import io.verdict.protocol.security.Credentials;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends fault requests to the nodes of a cluster, past the injected faults. Thread-safe. */
public final class FaultClient implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FaultClient.class);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  private final VerdictAdmin admin;
  private final ClusterStatus cluster;
  private final NettyNetwork network;
  private final EventLoop loop;
  private final Map<Integer, Address> addressesByNodeId = new TreeMap<>();
  private final Map<Long, Long> electionCountsByIncarnation = new ConcurrentHashMap<>();

  /** A node's status, or else the cause of the failure. */
  public record Reply(int nodeId, @Nullable FaultStatus status, @Nullable String error) {}

  /** Learns the cluster's nodes, which blocks. */
  public FaultClient(Map<String, ?> properties) {
    admin = VerdictAdmin.open(properties);
    try {
      cluster = admin.describeCluster();
    } catch (RuntimeException e) {
      admin.close();
      throw e;
    }
    cluster.brokers().forEach(broker -> addressesByNodeId.put(broker.nodeId(), broker.address()));
    cluster.controllers().forEach(node -> addressesByNodeId.put(node.nodeId(), node.address()));
    network = new NettyNetwork("fault", 1, failure -> LOG.error("Fault client failed", failure));
    loop = ((NettyLoop) network.getLoops().get(0)).withCredentials(Credentials.parse(properties));
  }

  public VerdictAdmin getAdmin() {
    return admin;
  }

  public int getShardCount() {
    return cluster.shardLeaders().size();
  }

  public List<Integer> getNodeIds() {
    return cluster.getNodeIds();
  }

  public List<Integer> getControllerIds() {
    return cluster.controllers().stream().map(Controller::nodeId).toList();
  }

  public List<Integer> getBrokerIds() {
    return cluster.brokers().stream().map(BrokerMetadata::nodeId).toList();
  }

  /** Returns the broker ids of each rack, in the order of the racks' names. */
  List<List<Integer>> getRacks() {
    Map<String, List<Integer>> brokerIdsByRack = new TreeMap<>();
    for (BrokerMetadata broker : cluster.brokers()) {
      brokerIdsByRack
          .computeIfAbsent(Objects.toString(broker.rack(), ""), rack -> new ArrayList<>())
          .add(broker.nodeId());
    }
    return List.copyOf(brokerIdsByRack.values());
  }

  /** Returns the sum of the election counts in the replies so far, over all incarnations. */
  public long getElectionCount() {
    return electionCountsByIncarnation.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Sends {@code request} to all of {@code nodeIds} at once, and waits for their replies. */
  public List<Reply> sendRequests(List<Integer> nodeIds, FaultMessage request) {
    List<CompletableFuture<Reply>> replies =
        nodeIds.stream().map(nodeId -> sendRequest(nodeId, request)).toList();
    return replies.stream().map(CompletableFuture::join).toList();
  }

  /** Never fails. The reply to a kill arrives once the process has closed its sockets. */
  public CompletableFuture<Reply> sendRequest(int nodeId, FaultMessage request) {
    Address address = addressesByNodeId.get(nodeId);
    if (address == null) {
      throw new IllegalArgumentException("No node has id " + nodeId + "; ids: " + getNodeIds());
    }
    Exchange exchange = new Exchange(nodeId, address, request);
    loop.execute(
        () -> {
          Connection connection = loop.connect(address, FaultMessage.CONTROL_GROUP_ID, exchange);
          connection.send(request);
          loop.schedule(REQUEST_TIMEOUT.toNanos(), connection::close);
        });
    return exchange.reply;
  }

  /** Throws the first error in {@code replies}. */
  public static void checkReplies(List<Reply> replies) throws IOException {
    for (Reply reply : replies) {
      if (reply.error() != null) {
        throw new IOException(reply.error());
      }
    }
  }

  @Override
  public void close() {
    network.close();
    admin.close();
  }

  private final class Exchange implements ConnectionHandler {
    final CompletableFuture<Reply> reply = new CompletableFuture<>();
    private final int nodeId;
    private final Address address;
    private final boolean endsProcess;
    private boolean isOpened;
    private @Nullable FaultStatus status;

    Exchange(int nodeId, Address address, FaultMessage request) {
      this.nodeId = nodeId;
      this.address = address;
      endsProcess =
          request instanceof FaultMessage.InjectFault injection && injection.fault().endsProcess();
    }

    @Override
    public void onOpen(Connection connection) {
      isOpened = true;
    }

    @Override
    public void onMessage(Connection connection, Message message) {
      if (message instanceof FaultStatus received) {
        status = received;
        electionCountsByIncarnation.merge(
            received.incarnationId(), received.electionCount(), Math::max);
        if (!endsProcess || received.error() != null) {
          connection.close();
        }
      }
    }

    @Override
    public void onClose(Connection connection, CloseReason reason, String detail) {
      String error;
      if (status != null) {
        error = status.error();
      } else if (reason == CloseReason.LOCAL) {
        error = "no answer within " + REQUEST_TIMEOUT.toSeconds() + " s";
      } else if (isOpened) {
        error = "it is still starting, or was not started with fault.injection.enable=true";
      } else {
        error = detail;
      }
      reply.complete(
          error == null
              ? new Reply(nodeId, status, null)
              : new Reply(nodeId, null, "Node %d at %s: %s".formatted(nodeId, address, error)));
    }
  }
}

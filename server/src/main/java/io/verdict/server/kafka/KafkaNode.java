package io.verdict.server.kafka;

import io.verdict.server.kafka.admin.AdminApis;
import io.verdict.server.kafka.common.FailoverQueue;
import io.verdict.server.kafka.connection.KafkaConnection;
import io.verdict.server.kafka.connection.KafkaLoop;
import io.verdict.server.kafka.connection.KafkaTransport;
import io.verdict.server.kafka.connection.NodeResources;
import io.verdict.server.kafka.fetch.FetchNode;
import io.verdict.server.kafka.metadata.MetadataApis;
import io.verdict.server.kafka.produce.ProduceApis;
import io.verdict.server.kafka.proxy.ProxyForwarder;
import io.verdict.server.partition.Broker;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.LoopWatchdog;
import io.verdict.server.runtime.NodeMemory;
import org.jspecify.annotations.Nullable;

/** Wires the Kafka APIs of a node's event loops. It is thread-safe. */
public final class KafkaNode {
  private final NodeResources resources;
  private final FetchNode fetchNode;

  public KafkaNode(int loopCount, NodeMemory memory, LoopWatchdog watchdog) {
    resources = new NodeResources(loopCount, memory);
    fetchNode = new FetchNode(loopCount, watchdog);
  }

  /**
   * Creates the handlers of one event loop; called on that loop. A node without the broker role
   * answers every API too, because clients send more than Metadata to a bootstrap server.
   */
  public KafkaLoop startLoop(LoopContext context, @Nullable Broker broker) {
    KafkaLoop loop = new KafkaLoop(resources, context, broker);
    ProxyForwarder proxy = new ProxyForwarder(loop);
    FailoverQueue failovers = new FailoverQueue(context);
    fetchNode.startLoop(loop, proxy, failovers);
    MetadataApis.registerHandlers(loop, failovers);
    ProduceApis.registerHandlers(loop, proxy);
    AdminApis.registerHandlers(loop, proxy);
    resources.addLoop(loop);
    return loop;
  }

  /** Accepts a connection on the calling loop. Returns null until every loop has started. */
  public @Nullable KafkaConnection openConnection(int loopIndex, KafkaTransport transport) {
    return resources.hasAllLoops()
        ? new KafkaConnection(resources.getLoop(loopIndex), transport)
        : null;
  }

  public NodeResources getResources() {
    return resources;
  }
}

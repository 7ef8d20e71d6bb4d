package io.verdict.simulation;

import com.google.common.collect.Comparators;
import io.verdict.protocol.net.Address;
import io.verdict.testkit.simulator.SimulatedProcess;
import io.verdict.testkit.simulator.SimulatedSocket;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.function.Consumer;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.BootstrapConfiguration;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.internals.AutoOffsetResetStrategy;
import org.apache.kafka.clients.consumer.internals.ClassicKafkaConsumer;
import org.apache.kafka.clients.consumer.internals.ConsumerMetadata;
import org.apache.kafka.clients.consumer.internals.SubscriptionState;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.network.ChannelState;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.NetworkSend;
import org.apache.kafka.common.network.Selectable;
import org.apache.kafka.common.network.TransferableChannel;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.ExponentialBackoff;
import org.apache.kafka.common.utils.internals.LogContext;
import org.assertj.core.util.introspection.FieldSupport;

/**
 * Kafka's own Java consumer, on the simulator's network and clock. How it finds a new leader
 * depends on its backoffs and on its requests in flight, which {@link KafkaReader} does not model.
 * Its backoffs lose their jitter, so that a run is reproducible.
 */
final class StockConsumer {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);
  private static final Comparator<Node> NODE_ORDER = Comparator.comparingInt(Node::id);

  private final RunContext context;
  private final SimulatedProcess process;
  private final ClassicKafkaConsumer<byte[], byte[]> consumer;
  private final Consumer<ConsumerRecord<byte[], byte[]>> listener;

  StockConsumer(
      RunContext context,
      SimulatedCluster cluster,
      String host,
      List<TopicPartition> partitions,
      Consumer<ConsumerRecord<byte[], byte[]>> listener) {
    this(context, cluster, host, partitions, Map.of(), listener);
  }

  StockConsumer(
      RunContext context,
      SimulatedCluster cluster,
      String host,
      List<TopicPartition> partitions,
      Map<String, Object> settings,
      Consumer<ConsumerRecord<byte[], byte[]>> listener) {
    this.listener = listener;
    this.context = context;
    process = context.simulator.startProcess(host, 1);
    try {
      consumer = createConsumer(cluster, settings);
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("The Kafka consumer's internals have changed", exception);
    }
    consumer.assign(partitions);
    process.getLoops().get(0).scheduleRepeating(POLL_INTERVAL.toNanos(), this::pollRecords);
  }

  private void pollRecords() {
    ConsumerRecords<byte[], byte[]> records;
    do {
      records = consumer.poll(Duration.ZERO);
      records.forEach(listener);
    } while (!records.isEmpty());
  }

  @SuppressWarnings("unchecked") // The constructor that takes a client and a clock is not public.
  private ClassicKafkaConsumer<byte[], byte[]> createConsumer(
      SimulatedCluster cluster, Map<String, Object> settings) throws ReflectiveOperationException {
    Map<String, Object> properties = new HashMap<>(settings);
    properties.put("bootstrap.servers", "unused:1");
    properties.put("key.deserializer", ByteArrayDeserializer.class);
    properties.put("value.deserializer", ByteArrayDeserializer.class);
    var config = new ConsumerConfig(properties);
    LogContext logContext = new LogContext();
    Time time = new SimulatedTime();
    var subscriptions = new SubscriptionState(logContext, AutoOffsetResetStrategy.EARLIEST);
    var metadata =
        new ConsumerMetadata(config, subscriptions, logContext, new ClusterResourceListeners()) {
          /** A cluster shuffles its nodes with an unseeded generator. */
          @Override
          public synchronized Cluster fetch() {
            Cluster fetched = super.fetch();
            if (!Comparators.isInOrder(fetched.nodes(), NODE_ORDER)) {
              setField(fetched, "nodes", fetched.nodes().stream().sorted(NODE_ORDER).toList());
            }
            return fetched;
          }
        };
    metadata.bootstrap(
        cluster.brokers.stream()
            .map(node -> node.config.listener())
            .map(address -> InetSocketAddress.createUnresolved(address.host(), address.port()))
            .toList());
    var client =
        new NetworkClient(
            null,
            metadata,
            new SimulatedSelector(),
            process.getHost(),
            /* maxInFlightRequestsPerConnection= */ 100,
            config.getLong("reconnect.backoff.ms"),
            config.getLong("reconnect.backoff.max.ms"),
            Selectable.USE_DEFAULT_BUFFER_SIZE,
            Selectable.USE_DEFAULT_BUFFER_SIZE,
            config.getInt("request.timeout.ms"),
            config.getLong("socket.connection.setup.timeout.ms"),
            config.getLong("socket.connection.setup.timeout.max.ms"),
            time,
            /* discoverBrokerVersions= */ true,
            new ApiVersions(),
            null,
            logContext,
            host -> new InetAddress[] {InetAddress.getByAddress(host, new byte[4])},
            null,
            config.getLong("metadata.recovery.rebootstrap.trigger.ms"),
            MetadataRecoveryStrategy.REBOOTSTRAP,
            BootstrapConfiguration.DISABLED,
            /* metadataClusterCheckEnable= */ false);
    Constructor<?> constructor =
        Arrays.stream(ClassicKafkaConsumer.class.getDeclaredConstructors())
            .filter(candidate -> candidate.getParameterTypes()[0] == LogContext.class)
            .findAny()
            .orElseThrow();
    constructor.setAccessible(true);
    var deserializer = new ByteArrayDeserializer();
    Object created =
        constructor.newInstance(
            logContext,
            time,
            config,
            deserializer,
            deserializer,
            client,
            subscriptions,
            metadata,
            List.of());
    setField(client, "apiVersions", getField(created, "offsetFetcher.apiVersions"));
    setField(client, "randOffset", new Random(context.random.nextLong()));
    for (Object backoff :
        List.of(
            getField(metadata, "refreshBackoff"),
            getField(client, "connectionStates.reconnectBackoff"),
            getField(client, "connectionStates.connectionSetupTimeout"))) {
      setField((ExponentialBackoff) backoff, "jitter", 0.0);
    }
    return (ClassicKafkaConsumer<byte[], byte[]>) created;
  }

  private static Object getField(Object owner, String path) {
    return FieldSupport.extraction().fieldValue(path, Object.class, owner);
  }

  private static void setField(Object owner, String name, Object value) {
    try {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      field.set(owner, value);
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("Cannot set the Kafka consumer's field " + name, exception);
    }
  }

  private final class SimulatedTime implements Time {
    @Override
    public long milliseconds() {
      return process.getLoops().get(0).getWallClockMillis();
    }

    @Override
    public long nanoseconds() {
      return context.getNowNanos();
    }

    @Override
    public void sleep(long millis) {
      throw new UnsupportedOperationException("A simulated consumer must not block");
    }
  }

  private final class SimulatedSelector implements Selectable {
    private final Map<String, SimulatedSocket> sockets = new HashMap<>();
    private final Queue<Runnable> events = new ArrayDeque<>();
    private final List<NetworkSend> completedSends = new ArrayList<>();
    private final List<NetworkReceive> completedReceives = new ArrayList<>();
    private final List<String> connectedIds = new ArrayList<>();
    private final Map<String, ChannelState> disconnections = new LinkedHashMap<>();

    private final class Channel implements SimulatedSocket.Handler {
      final String id;
      final SimulatedSocket socket;

      Channel(String id, Address address) {
        this.id = id;
        socket = SimulatedSocket.openSocket(context.simulator, process, address, this);
        addEvent(() -> connectedIds.add(id));
      }

      @Override
      public void onFrame(ByteBuffer frame) {
        addEvent(() -> completedReceives.add(new NetworkReceive(id, frame)));
      }

      @Override
      public void onClose() {
        addEvent(
            () -> {
              sockets.remove(id);
              disconnections.put(id, ChannelState.READY);
            });
      }

      private void addEvent(Runnable event) {
        events.add(
            () -> {
              if (socket.equals(sockets.get(id))) {
                event.run();
              }
            });
      }
    }

    @Override
    public void connect(String id, InetSocketAddress address, int sendBytes, int receiveBytes) {
      sockets.put(
          id, new Channel(id, new Address(address.getHostString(), address.getPort())).socket);
    }

    @Override
    public void send(NetworkSend send) {
      ByteBuffer frame = ByteBuffer.allocate(Math.toIntExact(send.size()));
      try {
        send.writeTo(new BufferChannel(frame));
      } catch (IOException exception) {
        throw new AssertionError(exception);
      }
      frame.flip().position(Integer.BYTES);
      sockets.get(send.destinationId()).sendFrame(frame.slice());
      events.add(() -> completedSends.add(send));
    }

    @Override
    public void poll(long timeoutMillis) {
      completedSends.clear();
      completedReceives.clear();
      connectedIds.clear();
      disconnections.clear();
      while (!events.isEmpty()) {
        events.remove().run();
      }
      completedSends.removeIf(send -> !sockets.containsKey(send.destinationId()));
    }

    @Override
    public List<NetworkSend> completedSends() {
      return completedSends;
    }

    @Override
    public Collection<NetworkReceive> completedReceives() {
      return completedReceives;
    }

    @Override
    public Map<String, ChannelState> disconnected() {
      return disconnections;
    }

    @Override
    public List<String> connected() {
      return connectedIds;
    }

    @Override
    public boolean isChannelReady(String id) {
      return sockets.containsKey(id);
    }

    @Override
    public void close(String id) {
      SimulatedSocket socket = sockets.remove(id);
      if (socket != null) {
        socket.close();
      }
    }

    @Override
    public void close() {
      List.copyOf(sockets.keySet()).forEach(this::close);
    }

    @Override
    public void wakeup() {}

    @Override
    public void mute(String id) {}

    @Override
    public void unmute(String id) {}

    @Override
    public void muteAll() {}

    @Override
    public void unmuteAll() {}
  }

  private record BufferChannel(ByteBuffer target) implements TransferableChannel {
    @Override
    public int write(ByteBuffer source) {
      int byteCount = source.remaining();
      target.put(source);
      return byteCount;
    }

    @Override
    public long write(ByteBuffer[] sources, int offset, int length) {
      return Arrays.stream(sources, offset, offset + length).mapToLong(this::write).sum();
    }

    @Override
    public long write(ByteBuffer[] sources) {
      return write(sources, 0, sources.length);
    }

    @Override
    public long transferFrom(FileChannel file, long position, long count) {
      throw new UnsupportedOperationException("A consumer sends no file");
    }

    @Override
    public boolean hasPendingWrites() {
      return false;
    }

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public void close() {}
  }
}

package io.verdict.protocol.netty;

import io.netty.channel.Channel;
import io.verdict.protocol.ThrottledLog;
import io.verdict.protocol.net.Network;
import io.verdict.protocol.net.TransportRules;
import io.verdict.protocol.transaction.Limits;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what a node's clients occupy together. Other nodes are exempt, and their unsent bytes have
 * a separate total, so that clients at the limit cannot displace replication. It is thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A close cannot fail.
public final class ClientLimits {
  /** What a native connection may buffer although large buffers have exhausted their budget. */
  static final int SMALL_BUFFER_BYTES = 16 << 10;

  /** The uncharged unsent bytes of a connection to a node, which cover ordinary flow control. */
  static final int UNCHARGED_NODE_BYTES = 2 * TransportRules.HIGH_WATERMARK_BYTES;

  /** A write of the largest batch. */
  private static final int MAX_FRAME_BYTES = Limits.MAX_BATCH_BYTES + 1024;

  /** An unfinished handshake holds at most half of this in direct memory, and less on the heap. */
  private static final int HEAP_BYTES_PER_HANDSHAKE = 128 << 10;

  /** The heap of an idle TLS connection. */
  private static final int CONNECTION_BYTES = 13 << 10;

  private static final ThrottledLog EVICTIONS = new ThrottledLog(ClientLimits.class);

  final int maxFrameBytes;
  final EvictingPool<AcceptedSocket> silentSockets = new EvictingPool<>();
  final EvictingPool<AcceptedSocket> clientHandshakes = new EvictingPool<>();
  final EvictingPool<AcceptedSocket> nodeHandshakes = new EvictingPool<>();
  final AtomicInteger unidentifiedCount = new AtomicInteger();

  private final int maxConnections;
  private final long heapBytes;
  private final long maxBufferedBytes;
  private final long descriptorLimit;
  private final long minOwnDescriptorCount;
  private final Set<Channel> clients = new LinkedHashSet<>();
  private final Set<Channel> httpClients = new LinkedHashSet<>();
  private final AtomicLong bufferedBytes = new AtomicLong();
  private final AtomicLong smallBufferBytes = new AtomicLong();
  private final AtomicLong unsentNodeBytes = new AtomicLong();
  private volatile SocketLimits socketLimits;
  private volatile @Nullable HeapAccount heapAccount;

  /** The node's budget for the heap of connections. It is thread-safe. */
  public interface HeapAccount {
    boolean tryReserveBytes(long byteCount);

    void releaseBytes(long byteCount);
  }

  /**
   * Creates the limits of one node.
   *
   * @param maxConnections of native and Kafka clients
   * @param maxBufferedBytes of native clients' partial frames and unsent responses; separately, of
   *     unsent messages to nodes
   * @param heapBytes the size of the heap, which is also the limit on direct memory
   * @param descriptorLimit of the process
   * @param minOwnDescriptorCount the descriptors that the node will need once it has started
   */
  public ClientLimits(
      int maxConnections,
      long maxBufferedBytes,
      long heapBytes,
      long descriptorLimit,
      long minOwnDescriptorCount) {
    this(
        maxConnections,
        maxBufferedBytes,
        heapBytes,
        descriptorLimit,
        minOwnDescriptorCount,
        MAX_FRAME_BYTES);
  }

  private ClientLimits(
      int maxConnections,
      long maxBufferedBytes,
      long heapBytes,
      long descriptorLimit,
      long minOwnDescriptorCount,
      int maxFrameBytes) {
    this.maxConnections = maxConnections;
    this.maxBufferedBytes = maxBufferedBytes;
    this.heapBytes = heapBytes;
    this.descriptorLimit = descriptorLimit;
    this.minOwnDescriptorCount = minOwnDescriptorCount;
    this.maxFrameBytes = maxFrameBytes;
    socketLimits =
        SocketLimits.computeLimits(
            maxConnections, heapBytes, descriptorLimit, minOwnDescriptorCount);
  }

  static ClientLimits createUnlimited() {
    return new ClientLimits(
        Integer.MAX_VALUE,
        Long.MAX_VALUE,
        Long.MAX_VALUE,
        Long.MAX_VALUE,
        0,
        Network.MAX_MESSAGE_BYTES);
  }

  /**
   * Adapts the limits to the descriptors that the node uses itself, which grow with its key store
   * and its cluster, and closes the oldest clients beyond the new limit. It blocks.
   *
   * @param openDescriptorCounter counts all descriptors of the process
   */
  public void updateDescriptorUse(LongSupplier openDescriptorCounter) {
    int earlierSocketCount = countLimitedSockets();
    long openCount = openDescriptorCounter.getAsLong();
    long ownCount = openCount - Math.max(earlierSocketCount, countLimitedSockets());
    socketLimits =
        SocketLimits.computeLimits(
            maxConnections, heapBytes, descriptorLimit, Math.max(minOwnDescriptorCount, ownCount));
    for (Channel channel : listExcessClients()) {
      EVICTIONS.logEvent(
          () -> "Closing " + channel.remoteAddress() + ": the node needs its file descriptor");
      if (channel.isRegistered()) {
        channel.close();
      }
    }
  }

  /** Makes later native and Kafka clients count against {@code account}. */
  public void setHeapAccount(HeapAccount account) {
    heapAccount = account;
  }

  /** Returns why {@link #admitClient} has refused a client. */
  synchronized String describeRefusal() {
    return heapAccount != null
            && clients.size() + countBorrowedSlots() < socketLimits.maxClientCount()
        ? "The node has %d client connections, the most that its free heap allows"
            .formatted(clients.size())
        : socketLimits.describeClientLimit();
  }

  /**
   * Returns whether a quarter of the client slots is used. The rest is for the clients of a failed
   * node, and for the optional connections that producers open before they hear of this.
   */
  synchronized boolean hasScarceSlots() {
    return clients.size() >= socketLimits.maxClientCount() / 4;
  }

  /** Returns the limit on native and Kafka clients. */
  public int getMaxClientCount() {
    return socketLimits.maxClientCount();
  }

  /** Returns false if {@code channel} must be closed; otherwise counts it until it closes. */
  public synchronized boolean admitHttpSocket(Channel channel) {
    return countClient(channel, httpClients, socketLimits.maxClientAndHttpCount());
  }

  /**
   * As {@link #admitHttpSocket}, for a native or Kafka client. Those take precedence, so an HTTP
   * connection beyond the common limit is closed for it.
   */
  boolean admitClient(Channel channel) {
    Channel displaced;
    synchronized (this) {
      if (clients.size() + countBorrowedSlots() >= socketLimits.maxClientCount()
          || !reserveHeap(channel)) {
        return false;
      }
      countClient(channel, clients, Integer.MAX_VALUE);
      displaced = listExcessClients().stream().findFirst().orElse(null);
      httpClients.remove(displaced);
    }
    if (displaced != null && displaced.isRegistered()) {
      displaced.close();
    }
    return true;
  }

  private boolean reserveHeap(Channel channel) {
    HeapAccount account = heapAccount;
    if (account == null) {
      return true;
    }
    boolean isAdmitted = account.tryReserveBytes(CONNECTION_BYTES);
    if (isAdmitted) {
      channel.closeFuture().addListener(closed -> account.releaseBytes(CONNECTION_BYTES));
    }
    return isAdmitted;
  }

  SocketLimits getSocketLimits() {
    return socketLimits;
  }

  /**
   * Adds half of the free client slots to the handshakes' own. Clients that reconnect together must
   * wait and not be evicted, because a Kafka client starts over unless two connections succeed.
   */
  synchronized int getClientHandshakeCapacity() {
    int freeCount =
        Math.min(
                socketLimits.maxClientCount(),
                socketLimits.maxClientAndHttpCount() - httpClients.size())
            - clients.size();
    long capacity = socketLimits.maxHandshakeCount() + Math.max(0L, freeCount) / 2;
    return (int)
        Math.min(Integer.MAX_VALUE, Math.min(capacity, heapBytes / HEAP_BYTES_PER_HANDSHAKE));
  }

  private int countBorrowedSlots() {
    return Math.max(0, clientHandshakes.countMembers() - socketLimits.maxHandshakeCount());
  }

  /** Returns false while so many evicted sockets await their close that no more may be accepted. */
  boolean canAcceptSocket() {
    return unidentifiedCount.get() - countBorrowedSlots() < socketLimits.getMaxUnidentifiedCount();
  }

  /** Changes the charged total, and returns false if it grew and now exceeds the limit. */
  boolean chargeBytes(long byteDelta) {
    return bufferedBytes.addAndGet(byteDelta) <= maxBufferedBytes || byteDelta <= 0;
  }

  /** As {@link #chargeBytes}, for small buffers and partial TLS records. */
  boolean chargeSmallBuffers(long byteDelta) {
    return smallBufferBytes.addAndGet(byteDelta) <= heapBytes / 16 || byteDelta <= 0;
  }

  /** As {@link #chargeBytes}, for connections to nodes. One alone never exceeds the limit. */
  boolean chargeNodeBytes(long byteDelta) {
    long maxBytes = Math.max(maxBufferedBytes, TransportRules.MAX_UNSENT_BYTES);
    return unsentNodeBytes.addAndGet(byteDelta) <= maxBytes || byteDelta <= 0;
  }

  private boolean countClient(Channel channel, Set<Channel> channels, int maxTotalCount) {
    if (clients.size() + httpClients.size() + countBorrowedSlots() >= maxTotalCount) {
      return false;
    }
    channels.add(channel);
    channel.closeFuture().addListener(closed -> removeClient(channel, channels));
    return true;
  }

  private synchronized void removeClient(Channel channel, Set<Channel> channels) {
    channels.remove(channel);
  }

  private synchronized int countLimitedSockets() {
    return unidentifiedCount.get() + clients.size() + httpClients.size();
  }

  private synchronized List<Channel> listExcessClients() {
    int excessCount =
        clients.size()
            + httpClients.size()
            + countBorrowedSlots()
            - socketLimits.maxClientAndHttpCount();
    return Stream.concat(httpClients.stream(), clients.stream())
        .limit(Math.max(0, excessCount))
        .toList();
  }
}

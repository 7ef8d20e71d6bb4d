package io.verdict.protocol.netty;

/**
 * How many accepted sockets of each kind a node's file descriptors and memory allow.
 *
 * @param maxClientCount the native and Kafka clients
 * @param maxClientAndHttpCount those and the HTTP connections, which have a small share of their
 *     own for probes
 * @param maxSilentCount the sockets that have sent nothing yet
 * @param maxHandshakeCount the slots reserved for handshakes of clients, and separately of nodes
 * @param clientLimitCause the resource that determines {@code maxClientCount}
 */
record SocketLimits(
    int maxClientCount,
    int maxClientAndHttpCount,
    int maxSilentCount,
    int maxHandshakeCount,
    Cause clientLimitCause) {
  /** What sets the limit on clients. */
  enum Cause {
    SETTING,
    DESCRIPTORS,
    HEAP
  }

  /** The files and connections that a node may open between two counts of its descriptors. */
  private static final int MIN_SPARE_DESCRIPTOR_COUNT = 64;

  /** Clients get 30 shares. HTTP, the three pools and their evicted sockets get one each. */
  private static final int SHARE_COUNT = 35;

  private static final int RESERVED_SHARE_COUNT = 5;
  private static final int MIN_SHARE = 8;

  /** Over three times what an idle TLS connection takes; see journal/bugs/resources. */
  private static final int HEAP_BYTES_PER_CONNECTION = 40 << 10;

  private static final int HEAP_BYTES_PER_SILENT_SOCKET = 64 << 10;

  private static final int HEAP_BYTES_PER_RESERVED_HANDSHAKE = 1 << 20;

  /**
   * Divides the descriptors that the node does not need itself, because it halts if it cannot open
   * a file.
   *
   * @param ownDescriptorCount the node's files, and its connections to and from other nodes
   */
  static SocketLimits computeLimits(
      int maxConnections, long heapBytes, long descriptorLimit, long ownDescriptorCount) {
    long spareCount = Math.max(MIN_SPARE_DESCRIPTOR_COUNT, descriptorLimit / 16);
    long socketCount =
        descriptorLimit - Math.max(descriptorLimit / 8, ownDescriptorCount + spareCount);
    long share = Math.max(MIN_SHARE, socketCount / SHARE_COUNT);
    long descriptorClientCount = Math.max(0, socketCount - RESERVED_SHARE_COUNT * share);
    long heapClientCount = heapBytes / HEAP_BYTES_PER_CONNECTION;
    long clientCount = Math.min(maxConnections, Math.min(descriptorClientCount, heapClientCount));
    return new SocketLimits(
        (int) clientCount,
        toCount(descriptorClientCount + share),
        toCount(Math.min(share, heapBytes / HEAP_BYTES_PER_SILENT_SOCKET)),
        toCount(Math.min(share, heapBytes / HEAP_BYTES_PER_RESERVED_HANDSHAKE)),
        clientCount == maxConnections
            ? Cause.SETTING
            : clientCount == descriptorClientCount ? Cause.DESCRIPTORS : Cause.HEAP);
  }

  /** Returns the limit on all sockets before their identification, evicted ones included. */
  long getMaxUnidentifiedCount() {
    return 2L * maxSilentCount + 2L * maxHandshakeCount;
  }

  String describeClientLimit() {
    return switch (clientLimitCause) {
      case SETTING -> "The node has reached max.connections=" + maxClientCount;
      case DESCRIPTORS, HEAP ->
          "The node has %d client connections, the most that its %s allows"
              .formatted(
                  maxClientCount,
                  clientLimitCause == Cause.HEAP ? "heap" : "file descriptor limit");
    };
  }

  private static int toCount(long count) {
    return (int) Math.min(Integer.MAX_VALUE, count);
  }
}

package io.verdict.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds consecutive free loopback ports for a temporary cluster. */
final class FreePorts {
  private static final int FIRST_PORT = 20_000;

  /** Outgoing connections use the ports above, and could take that of a restarting node. */
  private static final int FIRST_EPHEMERAL_PORT = 32_768;

  private static final int MAX_ATTEMPTS = 100;

  private FreePorts() {}

  /** Returns the first of {@code portCount} ports that are free now. */
  static int findRange(int portCount) throws IOException {
    return ThreadLocalRandom.current()
        .ints(MAX_ATTEMPTS, FIRST_PORT, FIRST_EPHEMERAL_PORT - portCount)
        .filter(first -> IntStream.range(first, first + portCount).allMatch(FreePorts::isFree))
        .findFirst()
        .orElseThrow(() -> new IOException("Found no " + portCount + " consecutive free ports"));
  }

  private static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException inUse) {
      return false;
    }
  }
}

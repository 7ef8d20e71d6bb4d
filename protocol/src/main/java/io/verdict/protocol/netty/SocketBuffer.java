package io.verdict.protocol.netty;

import io.netty.channel.unix.Buffer;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The native memory through which one event loop reads and writes all of its plain sockets, so that
 * it stays in the processor's cache. It holds nothing between two system calls.
 */
final class SocketBuffer {
  static final int CAPACITY = 128 << 10;

  /** The input of the latest {@link #receiveBytes}. */
  final byte[] input = new byte[CAPACITY];

  private final ByteBuffer memory = ByteBuffer.allocateDirect(CAPACITY);
  private final long address = Buffer.memoryAddress(memory);

  /**
   * Returns the number of bytes that it has read into {@link #input}, or -1 at the stream's end.
   */
  int receiveBytes(Socket socket) throws IOException {
    int byteCount = socket.recvAddress(address, 0, CAPACITY);
    if (byteCount > 0) {
      memory.clear().get(input, 0, byteCount);
    }
    return byteCount;
  }

  /** Returns the memory, empty, for the output of the next {@link #sendBytes}. */
  ByteBuffer startOutput() {
    return memory.clear();
  }

  /** Sends the output, and leaves what {@code socket} does not accept as the memory's remainder. */
  void sendBytes(Socket socket) throws IOException {
    memory.flip();
    memory.position(socket.sendAddress(address, 0, memory.limit()));
  }
}

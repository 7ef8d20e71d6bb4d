package io.verdict.bench.load;

import com.google.common.io.ByteStreams;
import io.verdict.protocol.codec.Codec;
import io.verdict.protocol.codec.MalformedDataException;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;

/** A blocking connection that carries {@link ControlMessage}s: a version, a length and a body. */
public final class ControlChannel implements Closeable {
  private static final Codec<ControlMessage> CODEC = Codec.of(ControlMessage.class);
  private static final int VERSION = 0x56424301;
  private static final int MAX_MESSAGE_BYTES = 64 << 20;

  private final Socket socket;
  private final DataInputStream input;
  private final DataOutputStream output;

  public ControlChannel(Socket socket) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    socket.setKeepAlive(true);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream(), 1 << 16));
    output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), 1 << 16));
  }

  public void sendMessage(ControlMessage message) throws IOException {
    byte[] bytes = CODEC.encode(message);
    output.writeInt(VERSION);
    output.writeInt(bytes.length);
    output.write(bytes);
    output.flush();
  }

  public <T extends ControlMessage> T receiveMessage(Class<T> expectedType) throws IOException {
    ControlMessage message;
    try {
      int version = input.readInt();
      int length = input.readInt();
      if (version != VERSION || length < 0 || length > MAX_MESSAGE_BYTES) {
        throw new IOException(socket.getRemoteSocketAddress() + " uses another control protocol");
      }
      message = CODEC.decode(input.readNBytes(length));
    } catch (EOFException | MalformedDataException e) {
      throw new IOException("Lost the control connection to " + socket.getRemoteSocketAddress(), e);
    }
    if (message instanceof ControlMessage.Failure failure) {
      throw new IOException(failure.description());
    }
    if (!expectedType.isInstance(message)) {
      throw new IOException("Expected " + expectedType.getSimpleName() + ", received " + message);
    }
    return expectedType.cast(message);
  }

  void sendFile(Path file) throws IOException {
    Files.copy(file, output);
    output.flush();
  }

  public void receiveFile(Path file, long byteCount) throws IOException {
    if (Files.copy(ByteStreams.limit(input, byteCount), file) < byteCount) {
      throw new IOException("Lost the control connection while receiving " + file);
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}

package io.verdict.server.kafka.connection;

import java.nio.ByteBuffer;

/** The byte stream under a {@link KafkaConnection}. It is called on the connection's loop. */
public interface KafkaTransport {
  /** Sends a response, given without its length prefix. */
  void sendResponse(ByteBuffer response);

  /** Returns false while earlier responses are backlogged. */
  boolean isWritable();

  /** Pauses or resumes reading. Requests that were already read may still be delivered. */
  void setReadEnabled(boolean enabled);

  /** Closes the stream. Unsent responses may be lost. */
  void close();

  /** Returns the client's address, for diagnostics. */
  String getClientHost();
}

package io.verdict.protocol.message;

import java.util.List;

/** A message that means exactly the same as several others, but costs less to send and handle. */
public interface MessageBatch {
  List<Message> listMessages();
}

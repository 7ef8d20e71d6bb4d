package io.verdict.server.kafka.connection;

import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.RecordsSend;

/** Record batches that a response copies in order, without concatenating them first. */
public record BatchList(List<ByteBuffer> batches, int sizeInBytes) implements BaseRecords {
  public static final BatchList EMPTY = new BatchList(List.of(), 0);

  @Override
  public RecordsSend<? extends BaseRecords> toSend() {
    throw new UnsupportedOperationException("Only BatchList.Writer encodes a BatchList");
  }

  /** Encodes a message whose records may be a {@link BatchList}. */
  static final class Writer extends ByteBufferAccessor {
    Writer(ByteBuffer target) {
      super(target);
    }

    @Override
    public void writeRecords(BaseRecords records) {
      if (!(records instanceof BatchList list)) {
        super.writeRecords(records);
        return;
      }
      for (int index = 0; index < list.batches.size(); index++) {
        writeByteBuffer(list.batches.get(index));
      }
    }
  }
}

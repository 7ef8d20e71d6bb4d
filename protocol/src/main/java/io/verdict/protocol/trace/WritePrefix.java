package io.verdict.protocol.trace;

import io.verdict.protocol.codec.Codec;
import io.verdict.protocol.codec.MalformedDataException;
import io.verdict.protocol.message.BrokerMessage.Write;
import io.verdict.protocol.message.GatewayMessage.CommitPart;
import io.verdict.protocol.message.GatewayMessage.RetriableWrite;
import io.verdict.protocol.message.GatewayMessage.ReturnAddress;
import io.verdict.protocol.message.GatewayMessage.VotingWrite;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.MessageCodec;
import io.verdict.protocol.transaction.TransactionId;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The start of an encoded write, voting or not, which is read without copying its batch. */
public record WritePrefix(byte family, byte tag, int groupId, TransactionId transactionId) {
  private static final Codec<WritePrefix> CODEC = Codec.of(WritePrefix.class);
  private static final int TYPE_BYTES = 2;
  private static final Write SAMPLE =
      new Write(0, new TransactionId(0, 0, 0, 0), 0, 0, 0, new byte[0]);
  private static final VotingWrite VOTING_SAMPLE =
      new VotingWrite(SAMPLE, new CommitPart(0, 1, new byte[0]), new ReturnAddress(0, 0, 0));
  private static final byte[][] ENCODED_SAMPLES =
      Stream.<Message>of(SAMPLE, VOTING_SAMPLE, new RetriableWrite(VOTING_SAMPLE, 0))
          .map(MessageCodec.INSTANCE::encode)
          .toArray(byte[][]::new);

  /** Returns null unless {@code message} is a write. */
  static @Nullable WritePrefix decodeWrite(byte[] message) {
    try {
      return isWrite(message) ? CODEC.decodePrefix(message) : null;
    } catch (MalformedDataException e) {
      return null;
    }
  }

  private static boolean isWrite(byte[] message) {
    for (byte[] sample : ENCODED_SAMPLES) {
      if (message.length >= TYPE_BYTES && message[0] == sample[0] && message[1] == sample[1]) {
        return true;
      }
    }
    return false;
  }
}

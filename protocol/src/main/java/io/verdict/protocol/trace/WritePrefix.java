package io.verdict.protocol.trace;

import io.verdict.protocol.codec.Codec;
import io.verdict.protocol.codec.MalformedDataException;
import io.verdict.protocol.message.BrokerMessage.Write;
import io.verdict.protocol.message.GatewayMessage.CommitPart;
import io.verdict.protocol.message.GatewayMessage.ReturnAddress;
import io.verdict.protocol.message.GatewayMessage.VotingWrite;
import io.verdict.protocol.message.MessageCodec;
import io.verdict.protocol.transaction.TransactionId;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The start of an encoded write, voting or not, which is read without copying its batch. */
public record WritePrefix(byte family, byte tag, int groupId, TransactionId transactionId) {
  private static final Codec<WritePrefix> CODEC = Codec.of(WritePrefix.class);
  private static final int TYPE_BYTES = 2;
  private static final Write SAMPLE =
      new Write(0, new TransactionId(0, 0, 0, 0), 0, 0, 0, new byte[0]);
  private static final byte[] ENCODED_WRITE = MessageCodec.INSTANCE.encode(SAMPLE);
  private static final byte[] ENCODED_VOTING_WRITE =
      MessageCodec.INSTANCE.encode(
          new VotingWrite(SAMPLE, new CommitPart(0, 1, new byte[0]), new ReturnAddress(0, 0, 0)));

  /** Returns null unless {@code message} is a write. */
  static @Nullable WritePrefix decodeWrite(byte[] message) {
    try {
      return hasTypeOf(message, ENCODED_WRITE) || hasTypeOf(message, ENCODED_VOTING_WRITE)
          ? CODEC.decodePrefix(message)
          : null;
    } catch (MalformedDataException e) {
      return null;
    }
  }

  private static boolean hasTypeOf(byte[] message, byte[] sample) {
    return message.length >= TYPE_BYTES
        && Arrays.equals(message, 0, TYPE_BYTES, sample, 0, TYPE_BYTES);
  }
}

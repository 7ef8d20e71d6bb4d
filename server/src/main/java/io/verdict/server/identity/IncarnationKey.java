package io.verdict.server.identity;

import com.google.common.hash.Hashing;
import io.verdict.protocol.codec.Codec;
import io.verdict.runtime.Disk;
import java.io.IOException;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * The secret with which a data directory signs its incarnation ids. A plain copy of the directory
 * shares it, and a backup does not. So an unknown id with a valid signature proves a rollback that
 * was no restore, and nobody else can make up such an id.
 */
public record IncarnationKey(long lowBits, long highBits) {
  public static final RecordFile<IncarnationKey> FILE =
      new RecordFile<>("incarnation-key", Codec.of(IncarnationKey.class));

  private static final long SIGNATURE_MASK = (1L << 40) - 1;

  static IncarnationKey readOrCreateKey(Disk disk, RandomGenerator random) throws IOException {
    IncarnationKey key = FILE.readRecord(disk);
    if (key == null) {
      key = new IncarnationKey(random.nextLong(), random.nextLong());
      FILE.writeRecord(disk, key);
    }
    return key;
  }

  /** Returns a signed id that is not one of {@code usedIds}. */
  long drawIncarnationId(RandomGenerator random, Set<Long> usedIds) {
    return LongStream.generate(random::nextLong)
        .map(this::signId)
        .filter(id -> !usedIds.contains(id))
        .findFirst()
        .orElseThrow();
  }

  boolean hasSigned(long incarnationId) {
    return incarnationId == signId(incarnationId);
  }

  /** Replaces the low bits of {@code id} by the signature of its high bits. */
  private long signId(long id) {
    long nonce = id & ~SIGNATURE_MASK;
    return nonce | (Hashing.sipHash24(lowBits, highBits).hashLong(nonce).asLong() & SIGNATURE_MASK);
  }
}

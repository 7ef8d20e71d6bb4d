package io.verdict.server.kafka.group.offsets;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.kafka.group.GroupConflicts;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import org.jspecify.annotations.Nullable;

/**
 * For each committed offset, the latest transaction's offset and member. librdkafka can retry a
 * member's earlier commit at any time and coordinator, so that member commits nothing lower.
 *
 * <p>The floor is a tagged field of the offset's record. The member's own commits copy it, and any
 * other change of the offset removes it.
 */
public final class TransactionFloors {
  /** Tags must ascend, and {@link OffsetOrigins} adds its own later. */
  private static final int FLOOR_TAG = 9_999;

  /** Both are by the hash of the offset's key, which takes less heap than the key. */
  private final Long2ObjectHashMap<Floor> committedFloors = new Long2ObjectHashMap<>();

  private final Table<Long, TransactionId, Floor> pendingFloors = HashBasedTable.create();

  /** {@code recordOffset} is the record's offset in the log, by which the latest one prevails. */
  private record Floor(long memberHash, long offset, long recordOffset) {}

  /** Makes each of a transaction's {@code records} a floor for {@code memberId}. */
  static void addFloors(List<CoordinatorRecord> records, String memberId) {
    long memberHash = GroupConflicts.hashResource(memberId);
    for (CoordinatorRecord record : records) {
      var value = (OffsetCommitValue) record.value().message();
      addTag(value, memberHash, value.offset());
    }
  }

  /** Returns false if {@code value} is below the member's floor, and otherwise copies the floor. */
  boolean admitCommit(OffsetCommitKey key, OffsetCommitValue value, String memberId) {
    long memberHash = GroupConflicts.hashResource(memberId);
    Optional<Floor> floor =
        listFloors(key)
            .filter(candidate -> candidate.memberHash() == memberHash)
            .max(Comparator.comparingLong(Floor::offset));
    floor.ifPresent(found -> addTag(value, memberHash, found.offset()));
    return floor.isEmpty() || value.offset() >= floor.get().offset();
  }

  /** Returns the highest floor of any member, or of a transaction without one. */
  public long getHighestOffset(OffsetCommitKey key) {
    return listFloors(key).mapToLong(Floor::offset).max().orElse(Long.MIN_VALUE);
  }

  /** Must receive each record that is replayed or appended. */
  public void trackRecord(
      long recordOffset, @Nullable TransactionId transactionId, CoordinatorRecord record) {
    if (!(record.key() instanceof OffsetCommitKey)) {
      return;
    }
    long keyHash = GroupConflicts.hashResource(record.key());
    Floor floor = readFloor(recordOffset, record);
    if (transactionId == null) {
      // As in Kafka's state machine, it prevails over the pending offsets even if they commit.
      pendingFloors.row(keyHash).clear();
      committedFloors.remove(keyHash);
      if (floor != null) {
        committedFloors.put(keyHash, floor);
      }
    } else if (floor != null) {
      pendingFloors.put(keyHash, transactionId, floor);
    }
  }

  /** {@code keys} are those of the transaction's offsets. */
  public void trackOutcome(TransactionId transactionId, Iterable<?> keys, boolean isCommitted) {
    for (Object key : keys) {
      long keyHash = GroupConflicts.hashResource(key);
      Floor floor = pendingFloors.remove(keyHash, transactionId);
      Floor previous = committedFloors.get(keyHash);
      if (isCommitted
          && floor != null
          && (previous == null || previous.recordOffset() < floor.recordOffset())) {
        committedFloors.put(keyHash, floor);
      }
    }
  }

  private Stream<Floor> listFloors(OffsetCommitKey key) {
    long keyHash = GroupConflicts.hashResource(key);
    return Stream.concat(
        Stream.ofNullable(committedFloors.get(keyHash)),
        pendingFloors.row(keyHash).values().stream());
  }

  private static void addTag(OffsetCommitValue value, long memberHash, long offset) {
    byte[] encoded =
        ByteBuffer.allocate(2 * Long.BYTES).putLong(memberHash).putLong(offset).array();
    value.unknownTaggedFields().add(new RawTaggedField(FLOOR_TAG, encoded));
  }

  private static @Nullable Floor readFloor(long recordOffset, CoordinatorRecord record) {
    if (record.value() != null) {
      for (RawTaggedField field : record.value().message().unknownTaggedFields()) {
        if (field.tag() == FLOOR_TAG) {
          ByteBuffer encoded = ByteBuffer.wrap(field.data());
          return new Floor(encoded.getLong(), encoded.getLong(), recordOffset);
        }
      }
    }
    return null;
  }
}

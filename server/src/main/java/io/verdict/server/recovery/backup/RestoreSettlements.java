package io.verdict.server.recovery.backup;

import io.verdict.protocol.codec.Codec;
import io.verdict.runtime.Disk;
import io.verdict.server.coordinator.format.StateRecord;
import io.verdict.server.identity.RecordFile;
import java.io.IOException;
import java.util.Map;

/** What each shard declares for partitions after a restore that cannot prove its last entries. */
public record RestoreSettlements(
    Map<Integer, StateRecord.SettleTransactions> settlementsByGroupId) {
  static final RecordFile<RestoreSettlements> FILE =
      new RecordFile<>("settlements", Codec.of(RestoreSettlements.class));

  public static Map<Integer, StateRecord.SettleTransactions> readSettlements(Disk disk)
      throws IOException {
    RestoreSettlements stored = FILE.readOptionalRecord(disk);
    return stored == null ? Map.of() : stored.settlementsByGroupId();
  }
}

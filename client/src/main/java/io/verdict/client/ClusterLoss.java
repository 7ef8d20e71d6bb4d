package io.verdict.client;

import io.verdict.protocol.message.LossMessage.ShardLoss;
import io.verdict.protocol.transaction.LostInterval;
import java.util.Collections;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** The last loss of each shard that has declared one. */
public record ClusterLoss(SortedMap<Integer, ShardLoss> lossesByShard) {
  public static final ClusterLoss NONE = new ClusterLoss(Collections.emptySortedMap());

  /** What an unacknowledged loss means, and its remedy, for operators. */
  public static final String ACKNOWLEDGEMENT_NOTICE =
      "Unstored keys without a creation time get OUTCOME_LOST, new ones too, until you have reconciled the lost interval and run `verdict loss acknowledge`.";

  public boolean needsAcknowledgement() {
    return lossesByShard.values().stream().anyMatch(ShardLoss::needsAcknowledgement);
  }

  /** Returns an id that changes whenever a shard declares another loss. */
  public String getId() {
    // Each shard's id is random.
    return Long.toHexString(lossesByShard.values().stream().mapToLong(ShardLoss::lossId).sum());
  }

  /** Describes a loss that needs an acknowledgement, for operators. */
  public String describeLoss() {
    return "Outcomes from %s may be lost (loss id %s). %s"
        .formatted(getUnacknowledgedInterval(), getId(), ACKNOWLEDGEMENT_NOTICE);
  }

  /** Returns the interval that spans the unacknowledged losses, or null if there is none. */
  public @Nullable LostInterval getUnacknowledgedInterval() {
    return lossesByShard.values().stream()
        .filter(ShardLoss::needsAcknowledgement)
        .map(ShardLoss::interval)
        .reduce(LostInterval::spanInterval)
        .orElse(null);
  }
}

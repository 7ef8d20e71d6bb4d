package io.verdict.server.coordinator;

import org.jspecify.annotations.Nullable;

/**
 * What a node knows at its start that determines how its shards declare losses.
 *
 * @param restorePoint null unless the data directory was restored from a backup
 * @param maxClusterVersion the operator's limit, which keeps a downgrade possible
 */
public record LossPolicy(@Nullable RestorePoint restorePoint, int maxClusterVersion) {}

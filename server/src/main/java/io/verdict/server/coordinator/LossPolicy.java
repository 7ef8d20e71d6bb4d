package io.verdict.server.coordinator;

import org.jspecify.annotations.Nullable;

/**
 * What a shard needs to declare a loss.
 *
 * @param restorePoint null unless this node was restored from a backup
 */
public record LossPolicy(@Nullable RestorePoint restorePoint) {}

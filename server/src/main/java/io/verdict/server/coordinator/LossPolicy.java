package io.verdict.server.coordinator;

import org.jspecify.annotations.Nullable;

/**
 * What a shard needs to declare a loss.
 *
 * @param restorePoint null unless this node was restored from a backup
 * @param generationId the generation of the latest recovery, or 0
 * @param keepsKafkaEpochs whether that generation is a lossless promotion of cluster version 5
 */
public record LossPolicy(
    @Nullable RestorePoint restorePoint, long generationId, boolean keepsKafkaEpochs) {}

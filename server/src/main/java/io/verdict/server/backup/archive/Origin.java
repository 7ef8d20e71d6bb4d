package io.verdict.server.backup.archive;

import java.util.UUID;

/**
 * The cluster of which an archive is a copy.
 *
 * @param historyId that of its cuts. A restore or a recovery changes log entries, so it needs
 *     another archive
 */
public record Origin(UUID clusterId, int shardCount, long generationId, long historyId) {}

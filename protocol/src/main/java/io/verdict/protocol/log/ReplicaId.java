package io.verdict.protocol.log;

/** A member of a group. A node with a new data directory is a different member. */
public record ReplicaId(int nodeId, long directoryId) {}

package io.verdict.server.partition.deferral;

import io.verdict.protocol.ErrorCode;
import io.verdict.server.partition.write.WriteRequest;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A write or an offset query that waits for a partition's deferred transactions.
 *
 * @param readId a read with at least this id was sent after the request arrived
 * @param write null for a query
 * @param callback receives NONE when the request may proceed, or why it is refused
 */
record HeldRequest(
    long readId, long startNanos, @Nullable WriteRequest write, Consumer<ErrorCode> callback) {}

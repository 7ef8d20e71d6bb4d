package io.verdict.server.node;

import io.verdict.server.controller.BrokerRegistration;
import io.verdict.server.controller.Controller;
import io.verdict.server.coordinator.Coordinator;
import io.verdict.server.partition.Broker;
import io.verdict.server.raft.core.RaftHost;
import io.verdict.server.runtime.LoopContext;
import org.jspecify.annotations.Nullable;

/**
 * The components on one event loop of a serving node, which are confined to that loop. A component
 * is null if the node lacks its role; {@code controller} and {@code registration} are on loop 0.
 */
public record NodeLoop(
    LoopContext context,
    RaftHost raft,
    @Nullable Controller controller,
    @Nullable Coordinator coordinator,
    @Nullable Broker broker,
    @Nullable BrokerRegistration registration) {}

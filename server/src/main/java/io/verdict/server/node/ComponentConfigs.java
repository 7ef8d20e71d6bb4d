package io.verdict.server.node;

import io.verdict.server.broker.BrokerConfig;
import io.verdict.server.controller.ControllerConfig;
import io.verdict.server.coordinator.CoordinatorConfig;
import io.verdict.server.raft.RaftConfig;
import io.verdict.server.wal.StorageConfig;

/** The sizes, limits and timeouts of a node's components. */
public record ComponentConfigs(
    StorageConfig storage,
    RaftConfig raft,
    ControllerConfig controller,
    CoordinatorConfig coordinator,
    BrokerConfig broker) {
  public static final ComponentConfigs DEFAULT =
      new ComponentConfigs(
          StorageConfig.DEFAULT,
          RaftConfig.DEFAULT,
          ControllerConfig.DEFAULT,
          CoordinatorConfig.DEFAULT,
          BrokerConfig.DEFAULT);
}

package io.verdict.server.node;

import com.google.common.base.Splitter;
import io.verdict.protocol.net.Versions;
import io.verdict.server.controller.ControllerConfig;
import io.verdict.server.controller.RackPreference;
import io.verdict.server.coordinator.CoordinatorConfig;
import io.verdict.server.partition.BrokerConfig;
import io.verdict.server.raft.RaftConfig;
import io.verdict.server.runtime.MemoryConfig;
import io.verdict.server.wal.StorageConfig;
import java.time.Duration;

/** The sizes, limits and timeouts of a node's components. */
public record ComponentConfigs(
    StorageConfig storage,
    RaftConfig raft,
    ControllerConfig controller,
    CoordinatorConfig coordinator,
    BrokerConfig broker,
    MemoryConfig memory) {
  public static final ComponentConfigs DEFAULT =
      new ComponentConfigs(
          StorageConfig.DEFAULT,
          RaftConfig.DEFAULT,
          ControllerConfig.DEFAULT,
          CoordinatorConfig.DEFAULT,
          BrokerConfig.DEFAULT);

  private static final long MIN_LOG_RETENTION_BYTES = 16 << 10;
  private static final Duration MIN_KEY_DURATION = Duration.ofMinutes(1);
  private static final Duration MAX_KEY_DURATION = Duration.ofDays(3_650);

  /** Takes the memory budgets of {@link MemoryConfig#DEFAULT}. */
  public ComponentConfigs(
      StorageConfig storage,
      RaftConfig raft,
      ControllerConfig controller,
      CoordinatorConfig coordinator,
      BrokerConfig broker) {
    this(storage, raft, controller, coordinator, broker, MemoryConfig.DEFAULT);
  }

  public ComponentConfigs withStorage(StorageConfig storage) {
    return new ComponentConfigs(storage, raft, controller, coordinator, broker, memory);
  }

  public ComponentConfigs withRaft(RaftConfig raft) {
    return new ComponentConfigs(storage, raft, controller, coordinator, broker, memory);
  }

  public ComponentConfigs withController(ControllerConfig controller) {
    return new ComponentConfigs(storage, raft, controller, coordinator, broker, memory);
  }

  public ComponentConfigs withCoordinator(CoordinatorConfig coordinator) {
    return new ComponentConfigs(storage, raft, controller, coordinator, broker, memory);
  }

  public ComponentConfigs withBroker(BrokerConfig broker) {
    return new ComponentConfigs(storage, raft, controller, coordinator, broker, memory);
  }

  public ComponentConfigs withMemory(MemoryConfig memory) {
    return new ComponentConfigs(storage, raft, controller, coordinator, broker, memory);
  }

  /** Returns the defaults, changed by the settings that concern them. */
  static ComponentConfigs parseSettings(Settings settings) {
    CoordinatorConfig coordinator = DEFAULT.coordinator();
    return new ComponentConfigs(
        DEFAULT.storage(),
        DEFAULT
            .raft()
            .withCatchUpRate(settings.getLong(Setting.CATCH_UP_RATE_MIB, 1, 1 << 20) << 20),
        DEFAULT
            .controller()
            .withRackPreference(
                new RackPreference(
                    Splitter.on(',')
                        .trimResults()
                        .omitEmptyStrings()
                        .splitToList(settings.getText(Setting.LEADER_PREFERRED_RACKS))))
            .withSettings(
                settings.getInteger(Setting.CLUSTER_VERSION_MAX, Versions.OLDEST, Versions.LATEST),
                settings.getInteger(Setting.LEADER_BALANCE_MIN_WRITE_RATE, 1, Integer.MAX_VALUE)),
        new CoordinatorConfig(
            settings.getLong(Setting.KEY_RETENTION_MS, -1, MAX_KEY_DURATION.toMillis()) == -1
                ? CoordinatorConfig.PERMANENT
                : getKeyDuration(settings, Setting.KEY_RETENTION_MS),
            getKeyDuration(settings, Setting.KEY_RESOLVE_WINDOW_MS),
            coordinator.producerIdleTimeout(),
            coordinator.maxOpenProducers(),
            coordinator.maxPendingRequests(),
            settings.getLong(
                Setting.STATE_LOG_RETENTION_BYTES, MIN_LOG_RETENTION_BYTES, Long.MAX_VALUE)),
        DEFAULT
            .broker()
            .withSettings(
                settings.getInteger(
                    Setting.TRANSACTION_DEFERRAL_DELAY_PERCENT, BrokerConfig.NO_DEFERRAL, 100_000),
                getBlockingTimeout(settings),
                settings.getInteger(Setting.GATEWAY_RELAY_MIN_BROKERS, 1, Integer.MAX_VALUE)),
        MemoryConfig.createForHeap(Runtime.getRuntime().maxMemory()));
  }

  private static Duration getBlockingTimeout(Settings settings) {
    int millis =
        settings.getInteger(Setting.TRANSACTION_BLOCKING_TIMEOUT_MS, -1, Integer.MAX_VALUE);
    return millis < 0 ? BrokerConfig.NO_BLOCKING_TIMEOUT : Duration.ofMillis(millis);
  }

  private static Duration getKeyDuration(Settings settings, Setting setting) {
    return Duration.ofMillis(
        settings.getLong(setting, MIN_KEY_DURATION.toMillis(), MAX_KEY_DURATION.toMillis()));
  }
}

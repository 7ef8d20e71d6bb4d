package io.verdict.server.kafka.group;

import com.google.common.primitives.Longs;
import com.google.common.reflect.Reflection;
import com.yammer.metrics.core.MetricsRegistry;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.OffsetsTopic;
import io.verdict.protocol.metadata.TopicConfig;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.server.kafka.group.membership.PatternResolver;
import io.verdict.server.kafka.group.offsets.OffsetRetention;
import io.verdict.server.kafka.group.offsets.OffsetsClock;
import io.verdict.server.runtime.LoopContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.internals.Plugin;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.Exit;
import org.apache.kafka.coordinator.group.GroupConfigManager;
import org.apache.kafka.coordinator.group.GroupCoordinatorConfig;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.apache.kafka.coordinator.group.GroupMetadataManager;
import org.apache.kafka.coordinator.group.OffsetMetadataManager;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.generated.CoordinatorRecordType;
import org.apache.kafka.coordinator.group.metrics.GroupCoordinatorMetrics;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;
import org.apache.kafka.coordinator.group.modern.share.ShareGroupConfig;
import org.apache.kafka.server.authorizer.Authorizer;
import org.apache.kafka.timeline.SnapshotRegistry;

/** Configures and creates Kafka's group state machines. It is thread-safe. */
public final class StateMachineFactory {
  public static final List<String> ASSIGNORS = List.of("uniform", "range");

  private static final int MAX_GROUP_SIZE = 10_000;

  /** A KIP-848 rebalance takes a few intervals. Kafka's default is 5 s. */
  private static final int HEARTBEAT_INTERVAL_MILLIS = 1_000;

  private final AbstractConfig settings;
  private final GroupConfigManager groupSettings;

  /** Loads most of the library's classes, which takes several hundred milliseconds. */
  StateMachineFactory() {
    Map<String, Object> overrides = new HashMap<>();
    overrides.put(GroupCoordinatorConfig.GROUP_MAX_SIZE_CONFIG, MAX_GROUP_SIZE);
    overrides.put(GroupCoordinatorConfig.CONSUMER_GROUP_MAX_SIZE_CONFIG, MAX_GROUP_SIZE);
    overrides.put(
        GroupCoordinatorConfig.CONSUMER_GROUP_HEARTBEAT_INTERVAL_MS_CONFIG,
        HEARTBEAT_INTERVAL_MILLIS);
    overrides.put(
        GroupCoordinatorConfig.CONSUMER_GROUP_MIN_HEARTBEAT_INTERVAL_MS_CONFIG,
        HEARTBEAT_INTERVAL_MILLIS);
    overrides.put(GroupCoordinatorConfig.CONSUMER_GROUP_ASSIGNORS_CONFIG, ASSIGNORS);
    // The interval is compared with timestamps from earlier leaders, whose clocks may be ahead.
    overrides.put(GroupCoordinatorConfig.CONSUMER_GROUP_ASSIGNMENT_INTERVAL_MS_CONFIG, 0);
    overrides.put(GroupCoordinatorConfig.CONSUMER_GROUP_ASSIGNOR_OFFLOAD_ENABLE_CONFIG, false);
    settings = new AbstractConfig(GroupCoordinatorConfig.CONFIG_DEF, overrides, /* doLog= */ false);
    groupSettings =
        new GroupConfigManager(
            new GroupCoordinatorConfig(settings),
            new ShareGroupConfig(
                new AbstractConfig(
                    Utils.mergeConfigs(
                        List.of(ShareGroupConfig.CONFIG_DEF, GroupCoordinatorConfig.CONFIG_DEF)),
                    Map.of(),
                    /* doLog= */ false)));
    // Kafka's metrics add a shutdown hook, which fails while a stopping node hands over its
    // leaders.
    Exit.setShutdownHookAdder((name, hook) -> {});
    createMetrics().close();
    Reflection.initialize(
        GroupCoordinatorShard.class,
        GroupMetadataManager.class,
        OffsetMetadataManager.class,
        ClassicGroup.class,
        ConsumerGroup.class,
        CoordinatorRecordType.class);
  }

  GroupCoordinatorShard createStateMachine(
      LoopContext context,
      SnapshotRegistry snapshots,
      OffsetsClock clock,
      CoordinatorTimers timers,
      PatternResolver resolver) {
    Plugin<Authorizer> authorizer =
        Plugin.wrapInstance(resolver.createAuthorizer(), null, "authorizer");
    GroupCoordinatorShard.Builder builder =
        new GroupCoordinatorShard.Builder(new Config(settings, context.cluster()), groupSettings);
    builder.withAuthorizerPlugin(Optional.of(authorizer));
    return builder
        .withSnapshotRegistry(snapshots)
        .withTime(clock)
        .withTimer(timers)
        .withExecutor(resolver)
        .withCoordinatorMetrics(createMetrics())
        .withTopicPartition(new TopicPartition(OffsetsTopic.NAME, 0))
        .build();
  }

  OffsetRetention createRetention(ClusterView cluster, OffsetsClock clock) {
    return new OffsetRetention(clock, new Config(settings, cluster)::offsetsRetentionMs);
  }

  /** The state machine requires registries. These have no reporter and start no thread. */
  private static GroupCoordinatorMetrics createMetrics() {
    return new GroupCoordinatorMetrics(new MetricsRegistry(), new Metrics());
  }

  /** Takes the offset retention from {@code retention.ms} of the offsets topic. */
  private static final class Config extends GroupCoordinatorConfig {
    private static final long MIN_CHECK_INTERVAL_MILLIS = 1_000;

    private final ClusterView cluster;
    private long cachedVersion = -1;
    private long retentionMillis;

    Config(AbstractConfig settings, ClusterView cluster) {
      super(settings);
      this.cluster = cluster;
    }

    /** It is called for every offset in an expiry scan. */
    @Override
    public long offsetsRetentionMs() {
      ClusterMetadata metadata = cluster.getMetadata();
      if (cachedVersion != metadata.getVersion()) {
        cachedVersion = metadata.getVersion();
        TopicMetadata topic = Objects.requireNonNull(metadata.getTopic(OffsetsTopic.NAME));
        retentionMillis = TopicConfig.parse(topic.configs()).retentionMillis();
      }
      return retentionMillis == TopicConfig.UNLIMITED ? Long.MAX_VALUE : retentionMillis;
    }

    @Override
    public long offsetsRetentionCheckIntervalMs() {
      return Longs.constrainToRange(
          offsetsRetentionMs(),
          MIN_CHECK_INTERVAL_MILLIS,
          OFFSETS_RETENTION_CHECK_INTERVAL_MS_DEFAULT);
    }
  }
}

package io.verdict.server.http;

import com.sun.management.OperatingSystemMXBean;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.LatencyHistogram;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.BrokerMessage.OpenTransaction;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.security.CertificateStatus;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.server.coordinator.key.KeyStoreUsage;
import io.verdict.server.health.Problem;
import io.verdict.server.http.HealthMonitor.ProblemKey;
import io.verdict.server.partition.Broker;
import io.verdict.server.partition.Partition;
import io.verdict.server.raft.core.RaftHost;
import io.verdict.server.raft.core.RaftHost.LeaderCounts;
import io.verdict.server.runtime.DeferralEvent;
import io.verdict.server.runtime.LoopMetrics;
import io.verdict.server.runtime.MemoryUse;
import io.verdict.server.runtime.NodeMemory;
import io.verdict.server.wal.NodeStorage;
import io.verdict.server.wal.StorageMetrics;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One scrape. Label values are enum constants and node ids only, which bounds the series. */
final class MetricsReport {
  private static final String PREFIX = "verdict_";

  /** Stands for "never", because not every metrics system accepts an infinite value. */
  private static final double MAX_DAYS_LEFT = 36_500;

  private final List<MetricSnapshot> metrics = new ArrayList<>();

  /** What must be read on an event loop. It is computed per scrape, and costs nothing otherwise. */
  private record LoopSample(
      LeaderCounts leaders,
      long electionCount,
      long replicaLag,
      long stableOffsetLag,
      long oldestOpenMillis,
      KeyStoreUsage keyStore) {}

  private record ClusterSample(long groupsWithoutQuorum, long deadBrokerCount) {}

  private MetricsReport() {}

  static CompletableFuture<Response> collectMetrics(ObservedNode node, HealthMonitor health) {
    // A survey connects to every node, so only the few controllers make one for a scrape.
    CompletableFuture<Optional<HealthMonitor.Sample>> survey =
        node.isController()
            ? health.getSample().thenApply(Optional::of).exceptionally(failure -> Optional.empty())
            : CompletableFuture.completedFuture(Optional.empty());
    return node.queryAllLoops(MetricsReport::sampleLoop)
        .thenCombine(
            node.queryFirstLoop(MetricsReport::sampleCluster),
            (loops, cluster) -> {
              MetricsReport report = new MetricsReport();
              report.addRequestMetrics(
                  node.getLoops().stream().map(loop -> loop.context().metrics()).toList());
              report.addReplicationMetrics(loops, cluster);
              report.addStorageMetrics(node.getStorage());
              report.addSpaceMetrics(loops, node.getStorage().getMetrics().availableBytes());
              report.addProcessMetrics();
              report.addCertificateMetrics(node.getCertificateStatus());
              report.addMemoryMetrics(node.getLoops().get(0).context().memory());
              return report;
            })
        .thenCombine(
            survey,
            (report, sample) -> {
              sample.ifPresent(report::addHealthMetrics);
              return report.toResponse();
            });
  }

  private static LoopSample sampleLoop(ObservedNode.Loop loop) {
    long stableOffsetLag = 0;
    long oldestOpenMillis = 0;
    Broker broker = loop.broker();
    for (Partition partition : broker == null ? List.<Partition>of() : broker.getPartitions()) {
      if (partition.isLeader()) {
        stableOffsetLag =
            Math.max(
                stableOffsetLag, partition.getLogEndOffset() - partition.getLastStableOffset());
        for (OpenTransaction oldest : partition.listOpenTransactions(1)) {
          if (oldest.firstOffset() != OpenTransaction.DEFERRED) {
            oldestOpenMillis = Math.max(oldestOpenMillis, oldest.ageMillis());
          }
        }
      }
    }
    RaftHost raft = loop.raft();
    return new LoopSample(
        raft.countLeaders(),
        raft.getElectionCount(),
        raft.getMaxReplicaLag(),
        stableOffsetLag,
        oldestOpenMillis,
        loop.coordinator() == null ? KeyStoreUsage.NONE : loop.coordinator().getKeyStoreUsage());
  }

  private static ClusterSample sampleCluster(ObservedNode.Loop loop) {
    ClusterView cluster = loop.context().cluster();
    IntStream shardGroupIds =
        IntStream.range(0, Objects.requireNonNull(cluster.getDescription()).shardCount())
            .map(GroupIds::getShardGroupId);
    ClusterMetadata metadata = cluster.getMetadata();
    return new ClusterSample(
        IntStream.concat(IntStream.of(GroupIds.METADATA), shardGroupIds)
            .filter(groupId -> !cluster.hasQuorum(groupId))
            .count(),
        metadata.getBrokers().stream().filter(broker -> !broker.alive()).count());
  }

  private void addRequestMetrics(List<LoopMetrics> loops) {
    List<LatencyHistogram> commits = loops.stream().map(LoopMetrics::commitLatency).toList();
    addHistogram(
        "commit_latency_seconds", "Time for a shard leader to make a commit durable.", commits);
    addHistogram(
        "commit_call_seconds",
        "Duration of the commit calls that native producers reported to this node.",
        loops.stream().map(LoopMetrics::callLatency).toList());
    addCounter(
        "unknown_outcomes",
        "Reported commit calls that returned no final outcome.",
        sumValues(loops, loop -> loop.unknownCalls().sum()));
    addCounter(
        "refused_calls",
        "Those of the unknown outcomes that a producer refused before it sent anything.",
        sumValues(loops, loop -> loop.refusedCalls().sum()));
    addCounter(
        "commits",
        "Transactions committed by this node's shard leaders.",
        sumValues(commits, LatencyHistogram::getCount));
    addCounters(
        "aborts",
        "Transactions aborted by this node's shard leaders.",
        "reason",
        List.of(AbortReason.values()),
        reason -> sumValues(loops, loop -> loop.aborts().getCount(reason)));
    List<ErrorCode> errors =
        Stream.of(ErrorCode.values()).filter(error -> error != ErrorCode.NONE).toList();
    addCounters(
        "decision_refusals",
        "Commit, abort and status requests that a shard leader refused.",
        "error",
        errors,
        error -> sumValues(loops, loop -> loop.decisionRefusals().getCount(error)));
    addCounter(
        "writes",
        "Record batches acknowledged.",
        sumValues(loops, loop -> loop.writeResults().getCount(ErrorCode.NONE)));
    addCounters(
        "write_refusals",
        "Record batches answered with an error.",
        "error",
        errors,
        error -> sumValues(loops, loop -> loop.writeResults().getCount(error)));
    addCounters(
        "deferral_events",
        "Steps taken so that readers pass a slow transaction.",
        "event",
        List.of(DeferralEvent.values()),
        event -> sumValues(loops, loop -> loop.deferralEvents().getCount(event)));
  }

  private void addReplicationMetrics(List<LoopSample> loops, ClusterSample cluster) {
    addGauge(
        "oldest_open_transaction_seconds",
        "Age of the oldest transaction that holds back readers of a partition led here.",
        findMaximum(loops, LoopSample::oldestOpenMillis) / 1e3);
    addGauge(
        "last_stable_offset_lag_records",
        "Most records held back in one partition led here.",
        findMaximum(loops, LoopSample::stableOffsetLag));
    addGauge(
        "replica_lag_entries",
        "Most committed entries that a reachable follower lacks.",
        findMaximum(loops, LoopSample::replicaLag));
    addCounter(
        "elections",
        "Elections of shard and metadata leaders that this node won.",
        sumValues(loops, LoopSample::electionCount));
    addGauge(
        "led_groups",
        "Partitions and logs led here with a quorum.",
        sumValues(loops, loop -> loop.leaders().servingCount()));
    addGauge(
        "under_replicated_groups",
        "Groups led here with a missing or lagging replica.",
        sumValues(loops, loop -> loop.leaders().underReplicatedCount()));
    addGauge(
        "controller_groups_without_quorum",
        "Shards and metadata log for which this node sees no quorum.",
        cluster.groupsWithoutQuorum());
    addGauge(
        "dead_brokers",
        "Registered brokers of the cluster that are down.",
        cluster.deadBrokerCount());
  }

  private void addHealthMetrics(HealthMonitor.Sample sample) {
    addGauge(
        "offline_partitions",
        "Partitions that no broker within this controller's reach leads with a quorum.",
        sample.survey().countOfflinePartitions());
    addGauge(
        "backup_age_seconds",
        "Age of the newest restore point. Of several running backups, the oldest counts.",
        sample
            .survey()
            .findBackupAge()
            .map(age -> age.ageMillis() / 1e3)
            .orElse(MAX_DAYS_LEFT * TimeUnit.DAYS.toSeconds(1)));
    GaugeSnapshot.Builder gauge =
        GaugeSnapshot.builder()
            .name(PREFIX + "problem")
            .help("1 for each problem that the health check finds.");
    Set<ProblemKey> problems =
        sample.diagnosis().getProblems().stream().map(ProblemKey::new).collect(Collectors.toSet());
    Set<ProblemKey> series = new HashSet<>(problems);
    Stream.of(Problem.Kind.values()).forEach(kind -> series.add(new ProblemKey(kind, null, null)));
    for (ProblemKey key : series) {
      Labels labels =
          Labels.of(
              "kind",
              key.kind().name(),
              "node",
              Objects.toString(key.nodeId(), ""),
              "peer",
              Objects.toString(key.peerId(), ""));
      gauge.dataPoint(
          GaugeDataPointSnapshot.builder()
              .labels(labels)
              .value(problems.contains(key) ? 1 : 0)
              .build());
    }
    metrics.add(gauge.build());
  }

  private void addStorageMetrics(NodeStorage storage) {
    StorageMetrics counters = storage.getMetrics();
    addHistogram(
        "fsync_seconds",
        "Time to write and sync one WAL frame.",
        List.of(storage.getSyncLatency()));
    addCounter("wal_bytes", "Bytes written to the WAL.", counters.walBytes());
    addGauge(
        "uncheckpointed_bytes",
        "WAL bytes that a restart would replay.",
        counters.uncheckpointedBytes());
    addCounter(
        "segment_reads", "Reads that were not served from memory.", counters.segmentReadCount());
    addCounter("corrupt_reads", "Segment reads that failed.", counters.corruptReadCount());
    addGauge(
        "disk_full",
        "1 while the node refuses writes for lack of disk space.",
        counters.diskFull() ? 1 : 0);
  }

  private void addSpaceMetrics(List<LoopSample> loops, long availableBytes) {
    KeyStoreUsage usage =
        loops.stream()
            .map(LoopSample::keyStore)
            .reduce(KeyStoreUsage.NONE, KeyStoreUsage::addUsage);
    addGauge("disk_available_bytes", "Free disk space beyond the reserve.", availableBytes);
    addGauge("key_store_bytes", "Disk space of keys, outcomes and epochs.", usage.storedBytes());
    addGauge(
        "key_store_remaining_seconds",
        "Time until idempotency keys fill the disk, at the rate of the last one to two days.",
        Math.min(MAX_DAYS_LEFT, usage.computeDaysLeft(availableBytes)));
  }

  private void addCertificateMetrics(@Nullable CertificateStatus certificate) {
    long nowMillis = System.currentTimeMillis();
    addGauge(
        "certificate_remaining_seconds",
        "Time until the node's certificate, or that of one of its authorities, expires.",
        certificate == null
            ? MAX_DAYS_LEFT * 86_400
            : (certificate.expiryMillis() - nowMillis) / 1e3);
    addGauge(
        "certificate_expiring",
        "1 in the last fifth of that certificate's lifetime, but at most for 30 days before its expiry.",
        certificate != null && certificate.isExpiring(nowMillis) ? 1 : 0);
    addGauge(
        "certificate_rejected",
        "1 while the node keeps its previous TLS stores, because the current files are unusable.",
        certificate == null || certificate.rejection() == null ? 0 : 1);
  }

  private void addProcessMetrics() {
    Runtime runtime = Runtime.getRuntime();
    addCounter(
        "cpu_seconds",
        "CPU time of the process.",
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime() / 1e9);
    addCounter(
        "gc_seconds",
        "Time spent in garbage collection.",
        sumValues(
                ManagementFactory.getGarbageCollectorMXBeans(),
                GarbageCollectorMXBean::getCollectionTime)
            / 1e3);
    addGauge(
        "heap_used_bytes",
        "Heap in use, including garbage.",
        runtime.totalMemory() - runtime.freeMemory());
    addGauge("heap_max_bytes", "The heap limit.", runtime.maxMemory());
  }

  private void addMemoryMetrics(NodeMemory memory) {
    addBudgetGauges(
        "memory_budget_used_bytes",
        "The heap that counts against each budget.",
        use -> memory.getBudget(use).getUsedBytes());
    addBudgetGauges(
        "memory_budget_limit_bytes",
        "The use at which each budget refuses work.",
        use -> memory.getBudget(use).getLimitBytes());
  }

  private void addBudgetGauges(String name, String help, ToDoubleFunction<MemoryUse> getValue) {
    GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(PREFIX + name).help(help);
    for (MemoryUse use : MemoryUse.values()) {
      gauge.dataPoint(
          GaugeDataPointSnapshot.builder()
              .labels(Labels.of("budget", use.name()))
              .value(getValue.applyAsDouble(use))
              .build());
    }
    metrics.add(gauge.build());
  }

  private void addGauge(String name, String help, Number value) {
    metrics.add(
        GaugeSnapshot.builder()
            .name(PREFIX + name)
            .help(help)
            .dataPoint(GaugeDataPointSnapshot.builder().value(value.doubleValue()).build())
            .build());
  }

  private void addCounter(String name, String help, Number value) {
    metrics.add(
        CounterSnapshot.builder()
            .name(PREFIX + name)
            .help(help)
            .dataPoint(CounterDataPointSnapshot.builder().value(value.doubleValue()).build())
            .build());
  }

  private <E extends Enum<E>> void addCounters(
      String name, String help, String label, List<E> constants, ToDoubleFunction<E> getValue) {
    CounterSnapshot.Builder counter = CounterSnapshot.builder().name(PREFIX + name).help(help);
    for (E constant : constants) {
      counter.dataPoint(
          CounterDataPointSnapshot.builder()
              .labels(Labels.of(label, constant.name()))
              .value(getValue.applyAsDouble(constant))
              .build());
    }
    metrics.add(counter.build());
  }

  private void addHistogram(String name, String help, List<LatencyHistogram> histograms) {
    long[] counts = LatencyHistogram.sumBucketCounts(histograms);
    double[] bounds = Arrays.copyOf(LatencyHistogram.getBoundSeconds(), counts.length);
    bounds[bounds.length - 1] = Double.POSITIVE_INFINITY;
    metrics.add(
        HistogramSnapshot.builder()
            .name(PREFIX + name)
            .help(help)
            .dataPoint(
                HistogramDataPointSnapshot.builder()
                    .classicHistogramBuckets(ClassicHistogramBuckets.of(bounds, counts))
                    .sum(sumValues(histograms, LatencyHistogram::getTotalNanos) / 1e9)
                    .build())
            .build());
  }

  private Response toResponse() {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, new MetricSnapshots(metrics));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return new Response(200, "text/plain; version=0.0.4", text.toString(StandardCharsets.UTF_8));
  }

  private static <T> double sumValues(List<T> items, ToDoubleFunction<T> getValue) {
    return items.stream().mapToDouble(getValue).sum();
  }

  private static <T> double findMaximum(List<T> items, ToDoubleFunction<T> getValue) {
    return items.stream().mapToDouble(getValue).max().orElse(0);
  }
}

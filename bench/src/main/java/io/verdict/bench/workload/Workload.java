package io.verdict.bench.workload;

import com.google.common.hash.Hashing;
import io.verdict.protocol.PropertiesFile;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.trace.Tracer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A validated workload file. docs/benchmarking.md describes its keys.
 *
 * @param entries the text that it was parsed from, for other processes
 * @param startTime when the warm-up starts on the leader's wall clock, or null for at once
 * @param duration the measured time, which follows the warm-up
 * @param faults the scheduled faults, by name
 * @param timelinePeriod one of this many transactions is traced; 0 means none
 */
public record Workload(
    Map<String, String> entries,
    int seed,
    RateSchedule rate,
    @Nullable Instant startTime,
    Duration warmup,
    Duration duration,
    List<Topic> topics,
    Map<String, String> topicProperties,
    Map<String, String> clientProperties,
    Producers producers,
    Checkouts checkouts,
    Consumers consumers,
    Map<String, FaultSpec> faults,
    int timelinePeriod) {

  /** Starts the keys that configure every client, such as its credentials. */
  public static final String CLIENT_PROPERTY_PREFIX = "client.property.";

  /** Keeps the load, and its short retention, away from an application's topics. */
  public static final String TOPIC_NAME_PREFIX = "bench-";

  private static final int MAX_EXTENDS_DEPTH = 16;
  private static final double ASSUMED_UNLIMITED_RATE = 50_000;
  private static final double MAX_SAMPLES_PER_SECOND = 300;

  /** What each checkout writes to one topic. */
  public record Topic(
      String name,
      int partitionCount,
      Range recordCount,
      Range valueBytes,
      KeyDistribution keyDistribution,
      int keyCount,
      double keyExponent,
      double hotKeyFraction) {}

  /** How a record's key is chosen. */
  public enum KeyDistribution {
    /** The checkout's order id. */
    ORDER,
    UNIFORM,
    ZIPF
  }

  /** A uniform distribution, with both bounds included. */
  public record Range(int min, int max) {
    static Range parse(String text, int lowerLimit, int upperLimit) {
      List<String> bounds = Settings.splitList(text, "-");
      if (bounds.size() > 2) {
        throw new IllegalArgumentException("expected a number or MIN-MAX");
      }
      int min = Settings.parseInt(bounds.get(0), lowerLimit, upperLimit);
      return new Range(min, Settings.parseInt(bounds.get(bounds.size() - 1), min, upperLimit));
    }

    int drawValue(RandomGenerator random) {
      return min == max ? min : random.nextInt(min, max + 1);
    }
  }

  /** The producer instances; {@code skew} is the Zipf exponent of their shares of the load. */
  public record Producers(
      int count,
      double skew,
      int maxInFlight,
      double replacementsPerSecond,
      List<Address> httpServers,
      Map<String, String> properties) {}

  /** What the application does with a checkout. Fractions are of all checkouts. */
  public record Checkouts(
      boolean isKeyed,
      double abortFraction,
      double abandonFraction,
      double duplicateFraction,
      double lookupFraction,
      int flushCount,
      Duration thinkTime,
      Duration transactionTimeout,
      Duration retryTimeout,
      Duration retryBackoff,
      Duration maxRetryBackoff,
      Duration hedgeDelay) {}

  /** Each of {@code readerCount} readers receives every record, with several consumers. */
  public record Consumers(
      int readerCount,
      int countPerReader,
      ConsumerMode mode,
      Duration pollInterval,
      Duration rejoinInterval,
      Map<String, String> properties) {}

  /** How consumers get their partitions. */
  public enum ConsumerMode {
    ASSIGN,
    GROUP
  }

  /** Reads a workload file; {@code overrides} replace its entries. */
  public static Workload readFile(Path file, Map<String, String> overrides) throws IOException {
    Map<String, String> entries = readEntries(file, MAX_EXTENDS_DEPTH);
    overrides.forEach(
        (key, value) -> entries.put(key.strip().toLowerCase(Locale.ROOT), value.strip()));
    return parse(entries);
  }

  /** Returns a file's entries, over those of the file that its {@code extends} key names. */
  private static Map<String, String> readEntries(Path file, int maxDepth) throws IOException {
    require(maxDepth > 0, "extends forms a cycle at " + file);
    Map<String, String> entries = new TreeMap<>(PropertiesFile.readEntries(file));
    String baseName = entries.remove("extends");
    if (baseName != null) {
      readEntries(file.resolveSibling(baseName), maxDepth - 1).forEach(entries::putIfAbsent);
    }
    return entries;
  }

  /**
   * Parses entries that have lower-case keys.
   *
   * @throws IllegalArgumentException if a key is unknown or a value is invalid
   */
  public static Workload parse(Map<String, String> entries) {
    Settings settings = new Settings(entries, "workload key");
    Map<String, String> topicProperties = settings.takeProperties("topic.property.");
    // Retention deletes whole segments, so they must be rolled for a long run not to fill the disk.
    topicProperties.putIfAbsent("retention.ms", "90000");
    topicProperties.putIfAbsent("segment.ms", "60000");
    double timeScale = settings.takeNumber("time.scale", 1, 100);
    require(timeScale >= 0.01, "time.scale is below 0.01");
    long durationSeconds = takeSeconds(settings, "duration", "30s", 1).toSeconds();
    Duration duration = Duration.ofSeconds((long) Math.ceil(durationSeconds * timeScale));
    double rateScale = settings.takeNumber("rate.scale", 1, RateSchedule.MAX_RATE);
    RateSchedule rate =
        settings.takeValue("rate", "1000", text -> RateSchedule.parse(text, rateScale));
    long startSeconds =
        settings.takeValue(
            "start.time", "0", text -> Integer.toUnsignedLong(Integer.parseUnsignedInt(text)));
    Workload workload =
        new Workload(
            Collections.unmodifiableMap(new TreeMap<>(entries)),
            settings.takeInt("seed", 1, 0, Integer.MAX_VALUE),
            rate,
            startSeconds == 0 ? null : Instant.ofEpochSecond(startSeconds),
            takeSeconds(settings, "warmup", "0s", 0),
            duration,
            settings.takeValue("topics", "", Workload::parseTopicNames).stream()
                .map(name -> takeTopic(settings, name))
                .toList(),
            topicProperties,
            settings.takeProperties(CLIENT_PROPERTY_PREFIX),
            takeProducers(settings),
            takeCheckouts(settings),
            takeConsumers(settings),
            takeFaults(settings, timeScale),
            takeTimelinePeriod(settings, rate, duration));
    settings.rejectUnknownKeys();
    workload.checkCombinations();
    return workload;
  }

  /** Returns the time during which checkouts arrive. */
  public Duration getLoadDuration() {
    return warmup.plus(duration);
  }

  /** Hashes the entries that all agents must share; credentials may differ between machines. */
  public String computeDigest() {
    Map<String, String> sharedEntries = new TreeMap<>(entries);
    sharedEntries.keySet().removeIf(key -> key.startsWith(CLIENT_PROPERTY_PREFIX));
    sharedEntries.remove("start.time");
    return Hashing.sha256().hashUnencodedChars(sharedEntries.toString()).toString();
  }

  /** Returns a modifiable configuration with the properties that all clients share. */
  public Map<String, Object> createClientConfig(String bootstrapServers) {
    Map<String, Object> config = new TreeMap<>(clientProperties);
    config.put("bootstrap.servers", bootstrapServers);
    return config;
  }

  private void checkCombinations() {
    require(
        topics.stream().anyMatch(topic -> topic.recordCount().min() > 0),
        "some topic needs records of at least 1");
    require(
        checkouts.abortFraction() + checkouts.abandonFraction() < 1,
        "abort.percent + abandon.percent must be below 100");
    require(
        checkouts.isKeyed() || checkouts.duplicateFraction() == 0,
        "duplicate.percent needs idempotency.keys = true");
    require(
        checkouts.isKeyed() || checkouts.hedgeDelay().isZero(),
        "hedge.delay needs idempotency.keys = true");
    require(checkouts.transactionTimeout().toMillis() > 0, "transaction.timeout is below 1ms");
    require(checkouts.retryBackoff().toMillis() > 0, "retry.backoff is below 1ms");
    require(
        checkouts.retryBackoff().compareTo(checkouts.maxRetryBackoff()) <= 0,
        "retry.backoff exceeds retry.backoff.max");
    require(
        consumers.countPerReader() <= topics.stream().mapToLong(Topic::partitionCount).sum(),
        "consumers exceeds the number of partitions");
  }

  public static void require(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException("Invalid workload: " + message);
    }
  }

  private static Duration takeSeconds(
      Settings settings, String key, String defaultValue, int minSeconds) {
    Duration duration = settings.takeDuration(key, defaultValue);
    require(
        duration.toNanosPart() == 0 && duration.toSeconds() >= minSeconds,
        key + " must be whole seconds, at least " + minSeconds);
    return duration;
  }

  private static List<String> parseTopicNames(String text) {
    List<String> names = Settings.splitList(text, ",");
    if (!names.stream().allMatch(name -> name.matches("[\\w.-]{1,243}"))
        || names.stream().map(name -> name.toLowerCase(Locale.ROOT)).distinct().count()
            < names.size()) {
      throw new IllegalArgumentException("expected distinct topic names, separated by commas");
    }
    return names;
  }

  private static Topic takeTopic(Settings settings, String name) {
    String prefix = "topic." + name + ".";
    return new Topic(
        TOPIC_NAME_PREFIX + name,
        settings.takeInt(prefix + "partitions", 1, 1, 100_000),
        settings.takeValue(prefix + "records", "1", text -> Range.parse(text, 0, 10_000)),
        settings.takeValue(
            prefix + "value.bytes",
            "256",
            text -> Range.parse(text, Payloads.HEADER_BYTES, Payloads.MAX_VALUE_BYTES)),
        settings.takeChoice(
            prefix + "key.distribution", "order", List.of(KeyDistribution.values())),
        settings.takeInt(prefix + "key.count", 1_000_000, 1, 10_000_000),
        settings.takeNumber(prefix + "key.exponent", 1, 10),
        settings.takePercent(prefix + "key.hot.percent"));
  }

  private static Producers takeProducers(Settings settings) {
    return new Producers(
        settings.takeInt("producers", 1, 1, 100_000),
        settings.takeNumber("producer.skew", 0, 10),
        settings.takeInt("producer.max.in.flight", 1000, 1, 100_000),
        settings.takeNumber("producer.replacements.per.second", 0, 10_000),
        settings.takeValue(
            "producer.http.servers",
            "",
            text ->
                text.isEmpty()
                    ? List.of()
                    : Settings.splitList(text, ",").stream().map(Address::parse).toList()),
        settings.takeProperties("producer.property."));
  }

  private static Checkouts takeCheckouts(Settings settings) {
    return new Checkouts(
        settings.takeBoolean("idempotency.keys", true),
        settings.takePercent("abort.percent"),
        settings.takePercent("abandon.percent"),
        settings.takePercent("duplicate.percent"),
        settings.takePercent("lookup.percent"),
        settings.takeInt("flush.count", 0, 0, 10_000),
        settings.takeDuration("think.time", "0s"),
        settings.takeDuration("transaction.timeout", "10s"),
        settings.takeDuration("retry.timeout", "30s"),
        settings.takeDuration("retry.backoff", "10ms"),
        settings.takeDuration("retry.backoff.max", "250ms"),
        settings.takeDuration("hedge.delay", "0s"));
  }

  /** An empty value switches off a fault of the extended file. */
  private static Map<String, FaultSpec> takeFaults(Settings settings, double timeScale) {
    Map<String, FaultSpec> faults = new TreeMap<>();
    for (Map.Entry<String, String> entry : settings.takeProperties("fault.").entrySet()) {
      if (!entry.getValue().isEmpty()) {
        FaultSpec spec =
            settings.takeValue("fault." + entry.getKey(), entry.getValue(), FaultSpec::parse);
        require(
            !spec.stopsNodes() || !spec.duration().isZero(),
            "fault." + entry.getKey() + " needs the option 'for'");
        faults.put(entry.getKey(), spec.scaleSchedule(timeScale));
      }
    }
    return faults;
  }

  private static int takeTimelinePeriod(Settings settings, RateSchedule rate, Duration duration) {
    int sampleCount = settings.takeInt("timeline.samples", 10_000, 0, 1_000_000);
    double checkoutRate = rate.isUnlimited() ? ASSUMED_UNLIMITED_RATE : rate.getPeakRate();
    double sampleRate =
        Math.min(MAX_SAMPLES_PER_SECOND, (double) sampleCount / duration.toSeconds());
    return sampleCount == 0
        ? 0
        : (int) Math.max(Tracer.MIN_SAMPLING_PERIOD, checkoutRate / sampleRate);
  }

  private static Consumers takeConsumers(Settings settings) {
    return new Consumers(
        settings.takeInt("readers", 1, 1, 100),
        settings.takeInt("consumers", 1, 1, 10_000),
        settings.takeChoice("consumer.mode", "assign", List.of(ConsumerMode.values())),
        settings.takeDuration("consumer.poll.interval", "0s"),
        settings.takeDuration("consumer.rejoin.interval", "0s"),
        settings.takeProperties("consumer.property."));
  }
}

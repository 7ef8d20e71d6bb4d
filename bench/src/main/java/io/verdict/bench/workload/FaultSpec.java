package io.verdict.bench.workload;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.verdict.bench.fault.FaultClient;
import io.verdict.bench.fault.FaultTarget;
import io.verdict.protocol.fault.Fault;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A fault as it is written in a workload file or on the command line: {@code ACTION
 * OPTION=VALUE...}. docs/fault-injection.md describes it.
 *
 * @param actions the alternatives, of which each occurrence draws one; likewise {@code targets}
 * @param start the time of the first occurrence, relative to the end of the warm-up
 * @param period the time between occurrences, or zero for a single one
 * @param duration zero if it was not given
 */
public record FaultSpec(
    List<Action> actions,
    List<FaultTarget> targets,
    Duration start,
    Duration period,
    Duration duration) {
  private static final Pattern SPACED_SEPARATOR = Pattern.compile("\\s*([=|,])\\s*");

  public FaultSpec {
    if (!period.isZero() && period.toMillis() < 100) {
      throw new IllegalArgumentException("every must be at least 100ms");
    }
  }

  /** What one occurrence does. */
  public sealed interface Action {
    default boolean impairsLoad() {
      return this instanceof LoadDelay
          || this instanceof LoadPause
          || this instanceof LoadIsolation
          || this instanceof LoadLookups;
    }

    default boolean needsTarget() {
      return !impairsLoad() && !(this instanceof ProducerAction) && !(this instanceof Traffic);
    }
  }

  /** Gives each target node the fault that {@code factory} draws for it. */
  record NodeAction(Function<Random, Fault> factory) implements Action {}

  /** Impairs the targets' links to {@code peers}; null means to every other node. */
  record LinkAction(@Nullable FaultTarget peers, Function<List<Integer>, Fault> factory)
      implements Action {}

  /** Injects nothing: another tool impairs the targets, and the run only accounts for that. */
  public record ExternalAction() implements Action {}

  /** Stops the targets in turn, each {@code interval} after the previous one serves again. */
  public record RollingRestart(Duration interval) implements Action {}

  /** Makes {@code fraction} of the load's producers send every message {@code delay} late. */
  public record LoadDelay(double fraction, Duration delay) implements Action {}

  /** Pauses each of the load's producers at random, on average once per {@code interval}. */
  public record LoadPause(Duration pause, Duration interval) implements Action {
    public LoadPause {
      if (pause.toMillis() < 1 || interval.compareTo(pause) <= 0) {
        throw new IllegalArgumentException("pause must be at least 1ms, and below interval");
      }
    }
  }

  /**
   * Holds all messages of a random {@code fraction} of the load's producers, in both directions.
   */
  public record LoadIsolation(double fraction) implements Action {}

  /** Replaces the workload's fraction of outcomes that are queried again. */
  public record LoadLookups(double fraction) implements Action {}

  /** Runs stock consumers that replay the workload's topics, or else stock bulk producers. */
  public record Traffic(boolean isReplay, int clientCount) implements Action {}

  /** Leaves a transaction open on {@code partitionCount} partitions. */
  public record ProducerAction(ProducerFailure failure, int partitionCount) implements Action {}

  /** What happens to the producer of a hanging transaction. */
  public enum ProducerFailure {
    KILL,
    PAUSE,
    IDLE,
    REPLACE
  }

  /** Parses {@code text}, or throws an {@link IllegalArgumentException} that names the cause. */
  public static FaultSpec parse(String text) {
    List<String> words =
        Splitter.on(CharMatcher.whitespace())
            .omitEmptyStrings()
            .splitToList(SPACED_SEPARATOR.matcher(text).replaceAll("$1"));
    if (words.isEmpty()) {
      throw new IllegalArgumentException("expected an action");
    }
    Map<String, String> entries = new LinkedHashMap<>();
    for (String word : words.subList(1, words.size())) {
      List<String> pair = Settings.splitList(word, "=");
      if (pair.size() != 2
          || entries.put(pair.get(0).toLowerCase(Locale.ROOT), pair.get(1)) != null) {
        throw new IllegalArgumentException("expected a new OPTION=VALUE, not '" + word + "'");
      }
    }
    Settings options = new Settings(entries, "fault option");
    List<Action> actions =
        Settings.splitList(words.get(0).toLowerCase(Locale.ROOT), "\\|").stream()
            .map(name -> takeAction(name, options))
            .toList();
    boolean needsTarget = actions.stream().anyMatch(Action::needsTarget);
    FaultSpec spec =
        new FaultSpec(
            actions,
            needsTarget ? options.takeValue("target", "", FaultSpec::parseTargets) : List.of(),
            options.takeValue("at", "0s", FaultSpec::parseSignedDuration),
            options.takeDuration("every", "0s"),
            options.takeDuration("for", "0s"));
    options.rejectUnknownKeys();

    return spec;
  }

  /** Returns whether some action kills or pauses a node. */
  boolean stopsNodes() {
    return actions.stream()
        .anyMatch(
            action ->
                action instanceof RollingRestart
                    || (action instanceof NodeAction node
                        && stopsNode(node.factory().apply(new Random(0)))));
  }

  public static boolean stopsNode(Fault fault) {
    return fault.endsProcess() || fault instanceof Fault.Pause;
  }

  /** Returns this fault with its schedule, but not its options, multiplied by {@code factor}. */
  FaultSpec scaleSchedule(double factor) {
    UnaryOperator<Duration> scale = time -> Duration.ofNanos(Math.round(time.toNanos() * factor));
    return new FaultSpec(
        actions, targets, scale.apply(start), scale.apply(period), scale.apply(duration));
  }

  /** Returns whether it needs a workload's schedule, rather than one request to each node. */
  public boolean needsWorkload() {
    return !start.isZero()
        || !period.isZero()
        || actions.stream()
            .anyMatch(
                action -> action instanceof RollingRestart || action instanceof ExternalAction);
  }

  public Action drawAction(Random random) {
    return actions.get(random.nextInt(actions.size()));
  }

  public List<Integer> drawNodeIds(FaultClient client, Set<Integer> downNodeIds, Random random)
      throws IOException {
    return targets.get(random.nextInt(targets.size())).resolveNodeIds(client, downNodeIds, random);
  }

  /** Draws the nodes of one occurrence, none of them in {@code downNodeIds}, and their faults. */
  public Map<Integer, Fault> drawFaults(
      Action action, FaultClient client, Set<Integer> downNodeIds, Random random)
      throws IOException {
    if (!action.needsTarget()) {
      throw new IllegalArgumentException(
          "Faults without a target are available only in a workload");
    }
    List<Integer> nodeIds = drawNodeIds(client, downNodeIds, random);
    Function<Random, Fault> factory;
    if (action instanceof LinkAction link) {
      List<Integer> peerIds =
          new ArrayList<>(
              link.peers() == null
                  ? client.getNodeIds()
                  : link.peers().resolveNodeIds(client, downNodeIds, random));
      if (link.peers() == null) {
        peerIds.removeAll(nodeIds);
      }
      factory = unused -> link.factory().apply(peerIds);
    } else if (action instanceof RollingRestart) {
      factory = unused -> new Fault.Stop();
    } else {
      factory = ((NodeAction) action).factory();
    }
    Map<Integer, Fault> faults = new LinkedHashMap<>();
    nodeIds.forEach(nodeId -> faults.put(nodeId, factory.apply(random)));
    return faults;
  }

  private static Action takeAction(String name, Settings options) {
    return switch (name) {
      case "fsync-stall" ->
          createAction(
              new Fault.FsyncStall(
                  options.takeDuration("stall", "0s").toMillis(),
                  options.takeDuration("interval", "0s").toMillis()));
      case "disk-full" -> createAction(new Fault.DiskFull());
      case "delay" ->
          createAction(
              new Fault.Delay(
                  options.takeDuration("min", "0s").toMillis(),
                  options.takeDuration("max", "").toMillis()));
      case "partition" -> takePartition(options);
      case "drop-responses" ->
          createAction(new Fault.DropResponses(options.takeNumber("percent", 100, 100) / 100));
      case "link-delay" -> {
        long delayMillis = options.takeDuration("delay", "").toMillis();
        yield takeLinks(
            options, (peerIds, clients) -> new Fault.LinkDelay(peerIds, clients, delayMillis));
      }
      case "packet-loss" ->
          createAction(new Fault.PacketLoss(options.takeNumber("percent", 5, 100) / 100));
      case "throttle" ->
          createAction(
              new Fault.Throttle(
                  options.takeDuration("run", "").toMillis(),
                  options.takeDuration("period", "").toMillis()));
      case "read-stall" -> createAction(new Fault.ReadStall());
      case "external" -> new ExternalAction();
      case "stop" -> createAction(new Fault.Stop());
      case "rolling-restart" -> new RollingRestart(options.takeDuration("interval", "3s"));
      case "load-delay" ->
          new LoadDelay(
              options.takeNumber("percent", 100, 100) / 100, options.takeDuration("delay", ""));
      case "load-pause" ->
          new LoadPause(options.takeDuration("pause", ""), options.takeDuration("interval", ""));
      case "load-isolate" -> new LoadIsolation(options.takeNumber("percent", 100, 100) / 100);
      case "load-lookups" -> new LoadLookups(options.takeNumber("percent", 100, 100) / 100);
      case "replay", "bulk-write" ->
          new Traffic(name.equals("replay"), options.takeInt("clients", 1, 1, 100));
      case "clock-skew" -> takeClockSkew(options);
      case "depose" -> createAction(new Fault.Depose());
      case "handover" -> createAction(new Fault.Handover());
      case "pause" -> createAction(new Fault.Pause());
      case "kill" ->
          createAction(new Fault.Kill(options.takeValue("disk", "keep", FaultSpec::parseChange)));
      case "producer-kill", "producer-pause", "producer-idle", "producer-replace" ->
          new ProducerAction(
              ProducerFailure.valueOf(name.replace("producer-", "").toUpperCase(Locale.ROOT)),
              options.takeInt("partitions", 1, 1, 1000));
      default ->
          throw new IllegalArgumentException(
              "action '"
                  + name
                  + "' is not fsync-stall, disk-full, delay, partition, drop-responses, clock-skew,"
                  + " link-delay, packet-loss, throttle, read-stall, depose, handover, pause, kill,"
                  + " stop, rolling-restart, replay, bulk-write, load-{delay,pause,isolate,lookups}"
                  + " or producer-{kill,pause,idle,replace}");
    };
  }

  private static Action createAction(Fault fault) {
    return new NodeAction(unused -> fault);
  }

  private static Action takePartition(Settings options) {
    String direction = options.takeChoice("direction", "both", List.of("both", "in", "out"));
    boolean inbound = !direction.equals("out");
    boolean outbound = !direction.equals("in");
    return takeLinks(
        options, (peerIds, clients) -> new Fault.Partition(peerIds, clients, inbound, outbound));
  }

  /** {@code factory} takes the ids of the peers, and whether the clients are among them. */
  private static Action takeLinks(
      Settings options, BiFunction<List<Integer>, Boolean, Fault> factory) {
    Function<List<Integer>, Fault> withClients = peerIds -> factory.apply(peerIds, true);
    return options.takeValue(
        "from",
        "others",
        text ->
            switch (text.toLowerCase(Locale.ROOT)) {
              case "others" -> new LinkAction(null, withClients);
              case "clients" -> new LinkAction(new FaultTarget(List.of()), withClients);
              default ->
                  new LinkAction(FaultTarget.parse(text), peerIds -> factory.apply(peerIds, false));
            });
  }

  private static Action takeClockSkew(Settings options) {
    long minMillis = options.takeValue("min", "", FaultSpec::parseSignedDuration).toMillis();
    long maxMillis = options.takeValue("max", "", FaultSpec::parseSignedDuration).toMillis();
    if (minMillis > maxMillis) {
      throw new IllegalArgumentException("min exceeds max");
    }
    return new NodeAction(random -> new Fault.ClockSkew(random.nextLong(minMillis, maxMillis + 1)));
  }

  private static Fault.DiskChange parseChange(String text) {
    List<String> names =
        Arrays.stream(Fault.DiskChange.values())
            .map(change -> change.name().toLowerCase(Locale.ROOT).replace('_', '-'))
            .toList();
    if (!names.contains(text.toLowerCase(Locale.ROOT))) {
      throw new IllegalArgumentException("expected one of " + names);
    }
    return Fault.DiskChange.valueOf(text.toUpperCase(Locale.ROOT).replace('-', '_'));
  }

  private static List<FaultTarget> parseTargets(String text) {
    return Settings.splitList(text, "\\|").stream().map(FaultTarget::parse).toList();
  }

  private static Duration parseSignedDuration(String text) {
    return text.startsWith("-")
        ? Settings.parseDuration(text.substring(1)).negated()
        : Settings.parseDuration(text);
  }
}

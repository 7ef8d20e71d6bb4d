package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.verdict.cli.KafkaScenario.Connect;
import io.verdict.cli.KafkaScenario.Difference;
import io.verdict.cli.KafkaScenario.Request;
import io.verdict.cli.KafkaScenario.Step;
import io.verdict.server.node.NodeConfig;
import io.verdict.server.node.NodeConfig.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.SocketFactory;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** Sends the requests of src/test/kafka-scenarios to Apache Kafka and to Verdict. */
@EnabledIfEnvironmentVariable(named = ExternalClientsIT.DIRECTORY_VARIABLE, matches = ".+")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class KafkaDifferentialIT {
  private static final Path SCENARIO_DIRECTORY = Path.of("src/test/kafka-scenarios");
  private static final Path MANUAL = Path.of("../docs/kafka-compatibility.md");
  private static final Pattern LISTED_DIFFERENCE =
      Pattern.compile("(?m)^\\| \\*([a-z0-9-]+)\\* \\|");
  private static final Pattern READ_ONLY_API =
      Pattern.compile("Describe|List|Metadata|OffsetFetch");

  /** Both servers may acknowledge a change before their reads show it. */
  private static final Duration PROPAGATION_TIMEOUT = Duration.ofSeconds(5);

  private static final int THREAD_COUNT = 16;

  private final List<KafkaScenario> scenarios = new ArrayList<>();
  private final Map<ApiKeys, ApiVersion> servedApis = new EnumMap<>(ApiKeys.class);
  private final Set<String> sentVersions = ConcurrentHashMap.newKeySet();
  private final Set<String> sentPaths = ConcurrentHashMap.newKeySet();
  private final Set<Difference> observedDifferences = ConcurrentHashMap.newKeySet();
  private final Map<String, Set<Integer>> unlistedDifferences = new ConcurrentSkipListMap<>();
  private final List<Future<Void>> runs = new ArrayList<>();
  private SocketFactory verdictSockets;
  private int verdictPort;
  private int kafkaPort;

  @BeforeAll
  void compareServers(@TempDir Path directory) throws Exception {
    try (Stream<Path> files = Files.list(SCENARIO_DIRECTORY)) {
      for (Path file :
          files.filter(path -> path.toString().endsWith(".scenario")).sorted().toList()) {
        scenarios.add(KafkaScenario.readScenario(file));
      }
    }
    List<String> users = List.of("admin", "alice");
    try (SecureCluster verdict = SecureCluster.startCluster(directory, 1, 1)) {
      NodeConfig broker = verdict.cluster().processes().getNodes(Role.BROKER).get(0).config();
      try (ApacheKafkaNode kafka =
          ApacheKafkaNode.startNode(directory, broker.nodeId(), broker.rack(), users)) {
        for (String user : users) {
          verdict.createUser(user);
        }
        verdictSockets = verdict.createTrustingSocketFactory();
        verdictPort = broker.listener().port();
        kafkaPort = kafka.port();
        readServedApis();
        kafka.waitUntilReady();
        // A later scenario gives Kafka a group with an empty id, which every run would list.
        Map<Boolean, List<KafkaScenario>> scenariosByListing =
            scenarios.stream().collect(Collectors.partitioningBy(KafkaDifferentialIT::listsGroups));
        runScenarios(scenariosByListing.getOrDefault(true, List.of()));
        runScenarios(scenariosByListing.getOrDefault(false, List.of()));
      }
      for (LocalNode node : verdict.cluster().processes().nodes()) {
        node.checkRunning();
      }
    }
  }

  @Test
  void completesEveryScenario() {
    assertThat(runs).allSatisfy(run -> assertThat(run).succeedsWithin(Duration.ZERO));
  }

  @Test
  void findsNoUnlistedDifference() {
    StringBuilder report = new StringBuilder();
    unlistedDifferences.forEach(
        (difference, versions) ->
            report.append("%n%s in versions %s".formatted(difference, versions)));
    assertThat(report.toString()).as("differences, as Kafka's value -> Verdict's").isEmpty();
  }

  @Test
  void observesExactlyTheDifferencesOfTheManual() throws IOException {
    List<Difference> allowed =
        scenarios.stream()
            .flatMap(scenario -> scenario.getRequests().stream())
            .flatMap(request -> request.differences().stream())
            .toList();
    assertThat(allowed)
        .filteredOn(difference -> !observedDifferences.contains(difference))
        .as("allowed differences that did not occur")
        .isEmpty();
    assertThat(
            LISTED_DIFFERENCE.matcher(Files.readString(MANUAL)).results().map(row -> row.group(1)))
        .containsExactlyInAnyOrderElementsOf(
            allowed.stream().map(Difference::name).distinct().toList());
  }

  @Test
  void sendsEveryServedVersionAndRequestField() {
    Set<String> expected = new TreeSet<>();
    servedApis.forEach(
        (api, served) -> {
          for (int version = served.minVersion(); version <= served.maxVersion(); version++) {
            expected.add(api.name + " " + version);
            expected.addAll(KafkaJson.getFieldPaths(api, version));
          }
        });
    assertThat(Sets.difference(expected, Sets.union(sentVersions, sentPaths)))
        .as("versions and fields without a request")
        .isEmpty();
  }

  private void readServedApis() throws IOException {
    try (RawKafkaClient client =
        new RawKafkaClient(verdictSockets.createSocket("127.0.0.1", verdictPort))) {
      for (ApiVersion served :
          client
              .exchangeRequest(new ApiVersionsRequestData(), 0, ApiVersionsResponseData.class)
              .apiKeys()) {
        ApiKeys api = ApiKeys.forId(served.apiKey());
        // Both servers list Produce versions that they do not serve.
        servedApis.put(
            api, served.setMinVersion((short) Math.max(served.minVersion(), api.oldestVersion())));
      }
    }
  }

  private static boolean listsGroups(KafkaScenario scenario) {
    return scenario.getRequests().stream()
        .anyMatch(request -> request.api() == ApiKeys.LIST_GROUPS);
  }

  /** Run N of a scenario sends each request in the Nth version of its API, or in the last one. */
  private void runScenarios(List<KafkaScenario> concurrentScenarios) throws InterruptedException {
    List<Callable<Void>> tasks = new ArrayList<>();
    for (KafkaScenario scenario : concurrentScenarios) {
      int lastRunIndex =
          scenario.getRequests().stream()
              .filter(request -> request.minVersion() < servedApis.get(request.api()).maxVersion())
              .map(request -> servedApis.get(request.api()))
              .mapToInt(served -> served.maxVersion() - served.minVersion())
              .max()
              .orElse(0);
      for (int index = 0; index <= lastRunIndex; index++) {
        int runIndex = index;
        String runId = "%s%s-%02d".formatted(ResponseFields.RUN_ID_PREFIX, scenario.name(), index);
        tasks.add(
            () -> {
              runScenario(scenario, runIndex, runId);
              return null;
            });
      }
    }
    ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);
    try {
      runs.addAll(executor.invokeAll(tasks));
    } finally {
      executor.shutdownNow();
    }
  }

  private int selectVersion(Request request, int runIndex) {
    ApiVersion served = servedApis.get(request.api());
    return Math.min(
        Math.min(served.maxVersion(), request.maxVersion()),
        Math.max(served.minVersion() + runIndex, request.minVersion()));
  }

  private void runScenario(KafkaScenario scenario, int runIndex, String runId)
      throws IOException, InterruptedException {
    try (ScenarioClient kafka =
            new ScenarioClient(SocketFactory.getDefault(), kafkaPort, runId, sentPaths);
        ScenarioClient verdict =
            new ScenarioClient(verdictSockets, verdictPort, runId, sentPaths)) {
      for (Step step : scenario.steps()) {
        if (step instanceof Connect connect) {
          kafka.changeUser(connect.user());
          verdict.changeUser(connect.user());
        } else if (step instanceof Request request) {
          compareResponses(request, selectVersion(request, runIndex), kafka, verdict);
        }
      }
    }
  }

  private void compareResponses(
      Request request, int version, ScenarioClient kafka, ScenarioClient verdict)
      throws IOException, InterruptedException {
    sentVersions.add(request.api().name + " " + version);
    long deadlineNanos = System.nanoTime() + PROPAGATION_TIMEOUT.toNanos();
    while (true) {
      List<String> unlisted =
          kafka
              .runRequest(request, version)
              .findDifferences(verdict.runRequest(request, version))
              .stream()
              .filter(line -> !recordIfAllowed(request, line))
              .toList();
      if (unlisted.isEmpty()
          || !READ_ONLY_API.matcher(request.api().name).find()
          || System.nanoTime() > deadlineNanos) {
        for (String line : unlisted) {
          unlistedDifferences
              .computeIfAbsent(
                  request.location() + " " + line, unused -> new ConcurrentSkipListSet<>())
              .add(version);
        }
        return;
      }
      Thread.sleep(50);
    }
  }

  private boolean recordIfAllowed(Request request, String line) {
    List<Difference> matches =
        request.differences().stream()
            .filter(difference -> Pattern.compile(difference.pattern()).matcher(line).find())
            .toList();
    observedDifferences.addAll(matches);
    return !matches.isEmpty();
  }
}

package io.verdict.cli;

import com.google.common.base.Preconditions;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** A sequence of Kafka requests. src/test/kafka-scenarios/README.md describes the syntax. */
record KafkaScenario(String name, List<Step> steps) {
  private static final Pattern REQUEST =
      Pattern.compile("(\\w+)(?: (\\d+)(?:\\+|-(\\d+)))? (\\{.*)");

  sealed interface Step {}

  /** Opens a new connection, which logs in unless {@code user} is "anonymous". */
  record Connect(String user) implements Step {}

  /**
   * A request and the directives below it.
   *
   * @param conditions the values, by path suffix, that end the repetition of the request
   * @param variables the path suffix of each variable's new value
   */
  record Request(
      String location,
      ApiKeys api,
      int minVersion,
      int maxVersion,
      String json,
      Map<String, String> conditions,
      Map<String, String> variables,
      List<Difference> differences)
      implements Step {
    boolean expectsError(Errors error) {
      return conditions.containsValue(error.name())
          || differences.stream()
              .anyMatch(difference -> difference.pattern().contains(error.name()));
    }
  }

  /** Allows the differences that match {@code pattern}, which the manual lists as {@code name}. */
  record Difference(String name, String pattern) {}

  static KafkaScenario readScenario(Path file) throws IOException {
    KafkaScenario scenario =
        new KafkaScenario(MoreFiles.getNameWithoutExtension(file), new ArrayList<>());
    List<String> lines = Files.readAllLines(file);
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index).strip();
      if (!line.isEmpty() && !line.startsWith("#")) {
        scenario.parseLine(file, file.getFileName() + ":" + (index + 1), line);
      }
    }
    return scenario;
  }

  List<Request> getRequests() {
    return steps.stream().filter(Request.class::isInstance).map(Request.class::cast).toList();
  }

  private void parseLine(Path file, String location, String line) throws IOException {
    List<String> words = Splitter.on(' ').limit(3).splitToList(line);
    switch (words.get(0)) {
      case "include" -> steps.addAll(readScenario(file.resolveSibling(words.get(1))).steps());
      case "connect" -> steps.add(new Connect(words.get(1)));
      case "until" -> getLastRequest().conditions().put(words.get(1), words.get(2));
      case "save" -> getLastRequest().variables().put(words.get(1), words.get(2));
      case "differs" ->
          getLastRequest().differences().add(new Difference(words.get(1), words.get(2)));
      default -> steps.add(parseRequest(location, line));
    }
  }

  private Request getLastRequest() {
    return (Request) Iterables.getLast(steps);
  }

  private static Request parseRequest(String location, String line) {
    Matcher matcher = REQUEST.matcher(line);
    Preconditions.checkArgument(matcher.matches(), "%s is not a request: %s", location, line);
    return new Request(
        location,
        Arrays.stream(ApiKeys.values())
            .filter(api -> api.name.equals(matcher.group(1)))
            .findFirst()
            .orElseThrow(() -> new IllegalArgumentException(location + " names an unknown API")),
        matcher.group(2) == null ? 0 : Integer.parseInt(matcher.group(2)),
        matcher.group(3) == null ? Integer.MAX_VALUE : Integer.parseInt(matcher.group(3)),
        matcher.group(4),
        new LinkedHashMap<>(),
        new LinkedHashMap<>(),
        new ArrayList<>());
  }
}

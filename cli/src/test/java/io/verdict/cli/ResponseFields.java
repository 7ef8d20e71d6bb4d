package io.verdict.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/**
 * The values of a Kafka response by path, such as "/topics/$id/partitions/0/errorCode". The
 * protocol does not order array elements, so a path has their keys instead of their positions.
 */
final class ResponseFields {
  static final String RUN_ID_PREFIX = "run-";

  private static final List<String> KEY_FIELDS =
      List.of(
          "name",
          "topic",
          "topicName",
          "topicId",
          "key",
          "groupId",
          "transactionalId",
          "resourceName",
          "user",
          "partitionIndex",
          "partition",
          "index",
          "operation");

  /** Each server chooses these values, so only their presence is compared. */
  private static final Set<String> OPAQUE_FIELDS =
      Set.of(
          "clusterId",
          "port",
          "producerId",
          "memberId",
          "leader",
          "sessionId",
          "leaderEpoch",
          "finalizedFeaturesEpoch",
          "transactionStartTimeMs",
          "lastTimestamp",
          "documentation",
          "authBytes");

  private static final Set<String> UNSET_VALUES =
      Set.of("", "null", "-1", Uuid.ZERO_UUID.toString());

  private final Map<String, String> values = new LinkedHashMap<>();
  private final String runId;
  private final Map<String, String> topicNamesById;

  /** Adds the topics that {@code response} names to {@code topicNamesById}. */
  ResponseFields(JsonNode response, String runId, Map<String, String> topicNamesById) {
    this.runId = runId;
    this.topicNamesById = topicNamesById;
    for (JsonNode topic : response.findParents("topicId")) {
      String topicId = topic.get("topicId").asText();
      if (!UNSET_VALUES.contains(topic.path("name").asText()) && !UNSET_VALUES.contains(topicId)) {
        topicNamesById.put(topicId, topic.get("name").asText());
      }
    }
    addValues(response, "");
  }

  Optional<String> findValue(String pathSuffix) {
    return values.keySet().stream()
        .filter(path -> path.endsWith("/" + pathSuffix))
        .map(values::get)
        .findFirst();
  }

  boolean hasError(Errors error) {
    return values.containsValue(error.name());
  }

  /** Returns a line "PATH: THIS_VALUE -> OTHER_VALUE" for each difference. */
  List<String> findDifferences(ResponseFields other) {
    if (values.containsKey("") != other.values.containsKey("")) {
      return List.of(
          values.getOrDefault("", "response") + " -> " + other.values.getOrDefault("", "response"));
    }
    List<String> paths =
        Sets.union(values.keySet(), other.values.keySet()).stream()
            .filter(path -> !getComparedValue(path).equals(other.getComparedValue(path)))
            .toList();
    return paths.stream()
        .filter(path -> paths.stream().noneMatch(errorPath -> isCoveredByError(path, errorPath)))
        .map(
            path ->
                "%s: %s -> %s"
                    .formatted(path, getComparedValue(path), other.getComparedValue(path)))
        .toList();
  }

  @Override
  public String toString() {
    return values.toString();
  }

  /** If an element's error code differs, its other fields are not comparable. */
  private static boolean isCoveredByError(String path, String errorPath) {
    return errorPath.endsWith("/errorCode")
        && !path.equals(errorPath)
        && path.startsWith(errorPath.substring(0, errorPath.lastIndexOf('/') + 1));
  }

  private String getComparedValue(String path) {
    String value = values.get(path);
    if (value == null) {
      return "absent";
    }
    String field = path.substring(path.lastIndexOf('/') + 1);
    boolean isUnset = field.equals("sessionId") ? value.equals("0") : UNSET_VALUES.contains(value);
    return OPAQUE_FIELDS.contains(field) && !isUnset ? "set" : normalizeName(value);
  }

  private String normalizeName(String value) {
    return topicNamesById.getOrDefault(value, value).replace(runId, "$id");
  }

  private void addValues(JsonNode node, String path) {
    if (node.isObject()) {
      node.properties().forEach(field -> addValues(field.getValue(), path + "/" + field.getKey()));
    } else if (node.isArray()) {
      addElements(node, path);
    } else if (path.endsWith("/errorCode")) {
      values.put(path, Errors.forCode(node.shortValue()).name());
    } else if (!node.isNull() && !path.endsWith("Message")) {
      values.put(path, node.asText());
    }
  }

  private void addElements(JsonNode array, String path) {
    if (array.path(0).isValueNode() && !path.endsWith("/records")) {
      values.put(path, Streams.stream(array).map(JsonNode::asText).sorted().toList().toString());
      return;
    }
    Set<String> keys = new HashSet<>();
    for (int index = 0; index < array.size(); index++) {
      String key =
          findKey(array.get(index))
              .orElse(array.get(index).has("groupId") ? "" : String.valueOf(index));
      // A listing also has the resources of concurrent runs.
      if (!key.startsWith(RUN_ID_PREFIX)) {
        addValues(array.get(index), path + "/" + key + (keys.add(key) ? "" : "(repeated)"));
      }
    }
  }

  private Optional<String> findKey(JsonNode element) {
    if (element.has("apiKey")) {
      return Optional.of(ApiKeys.forId(element.get("apiKey").asInt()).name);
    }
    return KEY_FIELDS.stream()
        .map(field -> element.path(field).asText())
        .filter(value -> !UNSET_VALUES.contains(value) || value.equals("-1"))
        .map(this::normalizeName)
        .findFirst();
  }
}

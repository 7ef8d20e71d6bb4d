package io.verdict.cli;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.google.common.base.CaseFormat;
import java.io.IOException;
import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.protocol.types.Field;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;
import org.apache.kafka.common.record.internal.BaseRecords;

/** Converts between JSON and Kafka's messages. A field's path is like "Fetch/topics/topicId". */
final class KafkaJson {
  private static final ObjectMapper MAPPER = createMapper();

  @JsonIgnoreProperties({"next", "prev", "_unknownTaggedFields"})
  private interface MessageMixIn {}

  private KafkaJson() {}

  /** Omits the fields that {@code version} lacks, and adds the others to {@code sentPaths}. */
  static ApiMessage parseRequest(ApiKeys api, int version, String json, Set<String> sentPaths)
      throws IOException {
    Class<? extends ApiMessage> type = api.messageType.newRequest().getClass();
    JsonNode tree = MAPPER.readTree(json);
    // This rejects a field that no version has.
    MAPPER.treeToValue(tree, type);
    retainFields(tree, api.name, getFieldPaths(api, version), sentPaths);
    return MAPPER.treeToValue(tree, type);
  }

  static JsonNode convertResponse(ApiMessage response) {
    return MAPPER.valueToTree(response);
  }

  static Set<String> getFieldPaths(ApiKeys api, int version) {
    Set<String> paths = new TreeSet<>();
    addFieldPaths(api.messageType.requestSchemas()[version], api.name, paths);
    return paths;
  }

  private static void addFieldPaths(Type type, String parentPath, Set<String> paths) {
    if (type.arrayElementType().orElse(type) instanceof Schema schema) {
      Arrays.stream(schema.fields()).forEach(field -> addFieldPath(field.def, parentPath, paths));
    }
  }

  private static void addFieldPath(Field field, String parentPath, Set<String> paths) {
    if (field.type instanceof TaggedFields tagged) {
      tagged.fields().values().forEach(child -> addFieldPath(child, parentPath, paths));
    } else {
      String path =
          parentPath + "/" + CaseFormat.LOWER_UNDERSCORE.to(CaseFormat.LOWER_CAMEL, field.name);
      paths.add(path);
      addFieldPaths(field.type, path, paths);
    }
  }

  private static void retainFields(
      JsonNode node, String path, Set<String> validPaths, Set<String> sentPaths) {
    sentPaths.add(path);
    if (node.isArray()) {
      node.forEach(element -> retainFields(element, path, validPaths, sentPaths));
    } else if (node.isObject() && !path.endsWith("/records")) {
      node.properties().removeIf(field -> !validPaths.contains(path + "/" + field.getKey()));
      for (var field : node.properties()) {
        retainFields(field.getValue(), path + "/" + field.getKey(), validPaths, sentPaths);
      }
    }
  }

  private static ObjectMapper createMapper() {
    SimpleModule module = new SimpleModule();
    addConversion(module, Uuid.class, Uuid::toString, String.class, Uuid::fromString);
    addConversion(
        module,
        BaseRecords.class,
        ScenarioBatch::describeRecords,
        ScenarioBatch.class,
        ScenarioBatch::createRecords);
    return JsonMapper.builder()
        .enable(JsonReadFeature.ALLOW_UNQUOTED_FIELD_NAMES, JsonReadFeature.ALLOW_SINGLE_QUOTES)
        .visibility(PropertyAccessor.ALL, Visibility.NONE)
        .visibility(PropertyAccessor.FIELD, Visibility.ANY)
        .addMixIn(Message.class, MessageMixIn.class)
        .addModule(module)
        .build();
  }

  private static <T, S> void addConversion(
      SimpleModule module,
      Class<T> type,
      Function<T, ?> describeValue,
      Class<S> sourceType,
      Function<S, T> createValue) {
    module.addSerializer(
        type,
        new JsonSerializer<T>() {
          @Override
          public void serialize(T value, JsonGenerator output, SerializerProvider provider)
              throws IOException {
            provider.defaultSerializeValue(describeValue.apply(value), output);
          }
        });
    module.addDeserializer(
        type,
        new JsonDeserializer<T>() {
          @Override
          public T deserialize(JsonParser input, DeserializationContext context)
              throws IOException {
            return createValue.apply(context.readValue(input, sourceType));
          }
        });
  }
}

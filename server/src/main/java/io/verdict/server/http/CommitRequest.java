package io.verdict.server.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Utf8;
import io.netty.handler.codec.http.HttpHeaders;
import io.verdict.protocol.transaction.Limits;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.jspecify.annotations.Nullable;

/**
 * The input of {@code POST /v1/commit}. Nothing is coerced, so no value is stored altered.
 *
 * @param hasKeyField false if only the {@code Idempotency-Key} header names the key
 */
record CommitRequest(
    String key,
    boolean hasKeyField,
    @Nullable Instant keyCreationTime,
    List<ProducerRecord<byte[], byte[]>> records) {
  private static final Set<String> FIELDS = Set.of("key", OutcomeApi.CREATION_TIME, "records");
  private static final Set<String> RECORD_FIELDS =
      Set.of(
          "topic",
          "partition",
          "timestamp",
          "key",
          "key_base64",
          "value",
          "value_base64",
          "headers");
  private static final Set<String> HEADER_FIELDS = Set.of("key", "value", "value_base64");
  private static final ObjectReader SCALAR_READER =
      Response.JSON.reader().without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  @FunctionalInterface
  private interface ElementReader {
    void readElement() throws IOException;
  }

  /**
   * Converts a body while reading it, because a tree of it could take 50 times its size.
   *
   * @throws IllegalArgumentException that names the invalid field
   * @throws HttpError if the body is valid, but the key is missing or ambiguous
   */
  static CommitRequest parseBody(JsonParser parser, HttpHeaders headers) throws IOException {
    parser.nextToken();
    List<ProducerRecord<byte[], byte[]>> records = new ArrayList<>();
    JsonNode body =
        readObject(
            parser,
            FIELDS,
            "records",
            () -> {
              try {
                records.add(parseRecord(parser));
              } catch (IllegalArgumentException defect) {
                throw new IllegalArgumentException(
                    "records[%d]: %s".formatted(records.size(), defect.getMessage()), defect);
              }
            });
    if (parser.nextToken() != null) {
      throw new IllegalArgumentException("The body is not valid JSON: text follows the object");
    }
    String bodyKey = findText(body, "key");
    if (bodyKey != null) {
      Limits.checkKey("key", bodyKey);
    }
    if (records.isEmpty()) {
      throw new IllegalArgumentException("'records' must be an array of one or more records");
    }
    Instant creationTime = OutcomeApi.parseCreationTime(findText(body, OutcomeApi.CREATION_TIME));
    return new CommitRequest(
        IdempotencyKeyHeader.selectKey(headers, bodyKey), bodyKey != null, creationTime, records);
  }

  private static ProducerRecord<byte[], byte[]> parseRecord(JsonParser parser) throws IOException {
    List<Header> headers = new ArrayList<>();
    JsonNode record =
        readObject(parser, RECORD_FIELDS, "headers", () -> headers.add(parseHeader(parser)));
    if (!record.has("value") && !record.has("value_base64")) {
      throw new IllegalArgumentException(
          "'value' or 'value_base64' is required; null is a tombstone");
    }
    Long partition = findInteger(record, "partition", Integer.MAX_VALUE);
    return new ProducerRecord<>(
        requireText(record, "topic"),
        partition == null ? null : partition.intValue(),
        findInteger(record, "timestamp", Long.MAX_VALUE),
        findBytes(record, "key", "key_base64"),
        findBytes(record, "value", "value_base64"),
        headers);
  }

  private static Header parseHeader(JsonParser parser) throws IOException {
    JsonNode header = readObject(parser, HEADER_FIELDS, null, () -> {});
    return new RecordHeader(requireText(header, "key"), findBytes(header, "value", "value_base64"));
  }

  /**
   * Returns the scalar fields of the object at the current token, and runs {@code elementReader} at
   * each element of its field {@code arrayName}. Any other nested value is refused unread.
   */
  private static JsonNode readObject(
      JsonParser parser,
      Set<String> knownNames,
      @Nullable String arrayName,
      ElementReader elementReader)
      throws IOException {
    if (!parser.hasToken(JsonToken.START_OBJECT)) {
      throw new IllegalArgumentException("Expected an object");
    }
    ObjectNode scalars = Response.JSON.createObjectNode();
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      JsonToken token = parser.nextToken();
      if (!knownNames.contains(name)) {
        throw new IllegalArgumentException("Unknown field '" + name + "'");
      } else if (name.equals(arrayName) && token != JsonToken.VALUE_NULL) {
        if (token != JsonToken.START_ARRAY) {
          throw new IllegalArgumentException("'" + name + "' must be an array");
        }
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          elementReader.readElement();
        }
      } else if (token.isStructStart()) {
        throw new IllegalArgumentException("'" + name + "' must not be an array or an object");
      } else {
        scalars.set(
            name,
            token == JsonToken.VALUE_STRING
                ? scalars.textNode(parser.getText())
                : SCALAR_READER.<JsonNode>readTree(parser));
      }
    }
    return scalars;
  }

  private static byte @Nullable [] findBytes(JsonNode object, String textName, String binaryName) {
    String text = findText(object, textName);
    String encoded = findText(object, binaryName);
    if (encoded == null) {
      return text == null ? null : text.getBytes(StandardCharsets.UTF_8);
    } else if (text != null) {
      throw new IllegalArgumentException(
          "'%s' and '%s' exclude each other".formatted(textName, binaryName));
    }
    try {
      return Base64.getDecoder().decode(encoded);
    } catch (IllegalArgumentException defect) {
      throw new IllegalArgumentException("'" + binaryName + "' is not standard Base64", defect);
    }
  }

  private static String requireText(JsonNode object, String name) {
    String text = findText(object, name);
    if (text == null) {
      throw new IllegalArgumentException("'" + name + "' is required");
    }
    return text;
  }

  private static @Nullable String findText(JsonNode object, String name) {
    if (!object.hasNonNull(name)) {
      return null;
    } else if (!object.path(name).isTextual()) {
      throw new IllegalArgumentException("'" + name + "' must be a string");
    }
    String text = object.path(name).textValue();
    // This throws for an unpaired surrogate, which UTF-8 would replace.
    int unused = Utf8.encodedLength(text);
    return text;
  }

  private static @Nullable Long findInteger(JsonNode object, String name, long maximum) {
    if (!object.hasNonNull(name)) {
      return null;
    }
    JsonNode value = object.path(name);
    if (!value.isIntegralNumber()
        || !value.canConvertToLong()
        || value.longValue() < 0
        || value.longValue() > maximum) {
      throw new IllegalArgumentException(
          "'%s' must be an integer from 0 to %d".formatted(name, maximum));
    }
    return value.longValue();
  }
}

package io.verdict.independent.record;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.verdict.independent.history.Event.Answer;
import io.verdict.independent.history.Event.Ending;
import io.verdict.independent.history.Event.Query;
import io.verdict.independent.history.Event.Result;
import io.verdict.independent.history.Event.Run;
import io.verdict.independent.history.Event.State;
import io.verdict.independent.history.Event.Submission;
import io.verdict.independent.history.Event.Write;
import io.verdict.independent.history.HistoryFile;
import io.verdict.independent.history.Interval;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.clients.producer.ProducerRecord;

/** Sends {@code POST /v1/commit} to random nodes, and records each request as a submission. */
record HttpProducer(List<URI> urls, Run run, HistoryFile history, IdAllocator ids) {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private record Reply(Result result, String reason, JsonNode body) {}

  void commitKey(String key) {
    // Concurrent requests commit in any order, so each counts as a producer of its own.
    int id = ids.allocateId();
    List<ProducerRecord<String, String>> records = RecordValue.createRecords(run, id, 0);
    long startMicros = Interval.getNowMicros();
    Reply reply = sendRequest(createRequest(key, records));
    Interval call = Interval.measureSince(startMicros);
    String handle = reply.body().path("handle").textValue();
    List<Write> writes =
        records.stream()
            .map(
                record ->
                    new Write(run.getPartitionIndex(record.topic(), record.partition()), call))
            .toList();
    List<Long> offsets =
        reply.body().findParents("topic").stream()
            .map(position -> position.path("offset").asLong(-1))
            .toList();
    history.appendEvent(
        new Submission(
            id,
            id,
            key,
            handle,
            Ending.HTTP_COMMIT,
            startMicros,
            writes,
            call,
            reply.result(),
            reply.reason(),
            1,
            offsets));
    if (reply.result() == Result.ABORTED) {
      history.appendEvent(new Answer(key, Query.END_TRANSACTION, call, State.ABORTED, null, 0));
    } else if (reply.result() == Result.COMMITTED || reply.result() == Result.DUPLICATE) {
      history.appendEvent(new Answer(key, Query.END_TRANSACTION, call, State.COMMITTED, handle, 0));
    }
  }

  private HttpRequest createRequest(String key, List<ProducerRecord<String, String>> records) {
    ObjectNode body = MAPPER.createObjectNode().put("key", key);
    for (ProducerRecord<String, String> record : records) {
      body.withArrayProperty("records")
          .addObject()
          .put("topic", record.topic())
          .put("partition", record.partition())
          .put("key", record.key())
          .put("value", record.value());
    }
    URI url = urls.get(ThreadLocalRandom.current().nextInt(urls.size()));
    return HttpRequest.newBuilder(url.resolve("/v1/commit"))
        .header("Content-Type", "application/json")
        .timeout(Duration.ofSeconds(10))
        .POST(HttpRequest.BodyPublishers.ofString(body.toString()))
        .build();
  }

  private static Reply sendRequest(HttpRequest request) {
    try {
      HttpResponse<String> response = CLIENT.send(request, HttpResponse.BodyHandlers.ofString());
      JsonNode body = MAPPER.readTree(response.body());
      Result result =
          switch (response.statusCode()) {
            case 200 -> body.path("duplicate").asBoolean() ? Result.DUPLICATE : Result.COMMITTED;
            case 202 -> Result.UNKNOWN;
            case 409 -> Result.ABORTED;
            default -> Result.FAILED;
          };
      return new Reply(
          result, result == Result.FAILED ? response.body() : body.path("reason").asText(), body);
    } catch (IOException exception) {
      return new Reply(Result.UNKNOWN, exception.getClass().getSimpleName(), MAPPER.missingNode());
    } catch (InterruptedException exception) {
      throw new IllegalStateException("A recorder thread was interrupted", exception);
    }
  }
}

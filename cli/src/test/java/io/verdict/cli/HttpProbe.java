package io.verdict.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** An HTTP client of one node, which adds {@code headers} (names and values) to each request. */
record HttpProbe(HttpClient client, String url, List<String> headers) {
  record Reply(int statusCode, String body) {
    String getField(String name) throws IOException {
      return new ObjectMapper().readTree(body).path(name).asText();
    }
  }

  HttpProbe withHeader(String name, String value) {
    return new HttpProbe(
        client, url, Stream.concat(headers.stream(), Stream.of(name, value)).toList());
  }

  HttpProbe withPassword(String user, String password) {
    return withHeader(
        "Authorization",
        "Basic "
            + Base64.getEncoder()
                .encodeToString((user + ":" + password).getBytes(StandardCharsets.UTF_8)));
  }

  Reply getPath(String path) throws Exception {
    return sendRequest(HttpRequest.newBuilder(URI.create(url + path)));
  }

  Reply getStatus(Object handle) throws Exception {
    return getPath("/v1/status?handle=" + handle);
  }

  Reply lookupKey(String key) throws Exception {
    return getPath("/v1/lookup?key=" + URLEncoder.encode(key, StandardCharsets.UTF_8));
  }

  Reply findOutcome(String query) throws Exception {
    return getPath("/v1/search?query=" + URLEncoder.encode(query, StandardCharsets.UTF_8));
  }

  Reply resolveOutcome(String field, Object value) throws Exception {
    return postResolve(
        "application/json", new ObjectMapper().writeValueAsString(Map.of(field, value.toString())));
  }

  Reply postResolve(String contentType, String body) throws Exception {
    return postResolve(contentType, body.getBytes(StandardCharsets.UTF_8));
  }

  Reply postResolve(String contentType, byte[] body) throws Exception {
    return sendRequest(
        HttpRequest.newBuilder(URI.create(url + "/v1/resolve"))
            .header("Content-Type", contentType)
            .POST(HttpRequest.BodyPublishers.ofByteArray(body)));
  }

  Reply postCommit(String body) throws Exception {
    return sendRequest(
        HttpRequest.newBuilder(URI.create(url + "/v1/commit"))
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(body)));
  }

  /** Commits one record, whose fields are JSON with single quotes. */
  Reply commitRecord(String key, String recordFields) throws Exception {
    return postCommit(
        "{'key': '%s', 'records': [{%s}]}".formatted(key, recordFields).replace('\'', '"'));
  }

  private Reply sendRequest(HttpRequest.Builder request) throws Exception {
    for (int index = 0; index < headers.size(); index += 2) {
      request.header(headers.get(index), headers.get(index + 1));
    }
    HttpResponse<String> response =
        client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    return new Reply(response.statusCode(), response.body());
  }
}

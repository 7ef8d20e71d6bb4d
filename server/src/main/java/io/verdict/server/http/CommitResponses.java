package io.verdict.server.http;

import io.verdict.client.Outcome;
import io.verdict.client.RecordPosition;
import io.verdict.protocol.transaction.KeyHandle;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The responses of {@code POST /v1/commit}. An error status reads as a failure, so it is given only
 * if no copy of the request can have committed: the key is closed, or the body is malformed.
 */
final class CommitResponses {
  private record CommittedBody(
      String outcome, String handle, boolean duplicate, List<RecordPosition> positions) {}

  private record UnknownBody(
      String outcome, @Nullable String handle, String reason, @Nullable String detail) {}

  private CommitResponses() {}

  static Response describeOutcome(Outcome outcome, RequestClock clock) {
    return outcome.match(
        committed ->
            Response.createJson(
                200,
                new CommittedBody(
                    "COMMITTED",
                    committed.handle().toString(),
                    committed.duplicate(),
                    committed.positions())),
        aborted -> Response.createJson(409, OutcomeApi.describeOutcome(aborted, clock)),
        unknown ->
            Response.createJson(
                202,
                new UnknownBody(
                    "UNKNOWN",
                    unknown.handle().toString(),
                    unknown.reason().name(),
                    unknown.detail())));
  }

  /** Credentials, ACLs and load change, so an earlier copy may have passed where this one fails. */
  static Response describeError(HttpError error, @Nullable KeyHandle handle) {
    return error.isMalformed()
        ? error.toResponse()
        : Response.createJson(
            202,
            new UnknownBody(
                "UNKNOWN", Objects.toString(handle, null), error.getCode(), error.getMessage()));
  }
}

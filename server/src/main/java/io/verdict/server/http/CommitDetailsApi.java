package io.verdict.server.http;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.verdict.client.CommitDescriber;
import io.verdict.client.CommitDetails;
import io.verdict.client.VerdictAdmin;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.security.Operation;
import io.verdict.protocol.security.ResourceType;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.server.http.OutcomeApi.Report;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The HTTP form of {@code verdict txn show}, for one request. It decides nothing. */
record CommitDetailsApi(
    OutcomeApi outcomes, AccessControl access, Supplier<VerdictAdmin> admin, String principal) {
  /** The positions and the records together fit the smallest {@link BodyBudget}. */
  private static final int MAX_DETAIL_BYTES = 3 << 20;

  record Result(@JsonUnwrapped Report report, @JsonUnwrapped @Nullable CommitDetails details) {}

  /** Requires that the principal may describe the cluster. */
  CompletableFuture<Result> describeTransaction(Request request) {
    boolean hasKey = request.hasParameter("key");
    String name = hasKey ? "key" : "handle";
    Map<String, String> parameters = request.getParameters(name, "records");
    String records = parameters.getOrDefault("records", "false");
    if (!records.equals("true") && !records.equals("false")) {
      throw new IllegalArgumentException("The parameter 'records' must be true or false");
    }
    String text = Objects.requireNonNull(parameters.get(name));
    return (hasKey
            ? outcomes.lookupKey(principal, text, null)
            : outcomes.getStatus(principal, text))
        .thenCompose(report -> addDetails(report, records.equals("true"), request.memory()));
  }

  private CompletableFuture<Result> addDetails(
      Report report, boolean includesRecords, BodyBudget.Reservation memory) {
    if (!report.outcome().equals("COMMITTED")) {
      return CompletableFuture.completedFuture(new Result(report, null));
    }
    TransactionHandle handle = TransactionHandle.parse(Objects.requireNonNull(report.handle()));
    return new CommitDescriber(admin.get(), handle, includesRecords, this::isAllowedOnTopic)
        .limitSize(MAX_DETAIL_BYTES, memory::reserveResponseBytes)
        .describeCommit(Objects.requireNonNullElse(report.logIndex(), 0L), report.keyCommitTime())
        .thenApply(details -> new Result(report, details));
  }

  private CompletableFuture<Boolean> isAllowedOnTopic(Operation operation, String topic) {
    return access
        .authorizeRequest(principal, operation, ResourceType.TOPIC, topic)
        .thenApply(unused -> true)
        .exceptionally(
            failure -> {
              HttpError error = HttpError.fromFailure(failure);
              if (!error.getCode().equals(ErrorCode.NOT_AUTHORIZED.name())) {
                throw error;
              }
              return false;
            });
  }
}

package io.verdict.server.http;

import static io.verdict.protocol.PastedText.formatVisibly;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.common.base.CharMatcher;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.PastedText;
import io.verdict.protocol.transaction.Handle;
import io.verdict.protocol.transaction.KeyState;
import io.verdict.protocol.transaction.Limits;
import io.verdict.server.http.OutcomeApi.Report;
import io.verdict.server.runtime.Futures;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers for text that a person pasted, and decides nothing. Any text is a valid key, so an answer
 * is for that text, or says that it omits the surrounding whitespace. A key that differs in more is
 * only suggested.
 */
record OutcomeSearch(OutcomeApi outcomes, UUID clusterId, String principal) {
  record Result(@JsonUnwrapped Report report, @Nullable String note) {}

  CompletableFuture<Result> findOutcome(String query) {
    String strippedText = PastedText.stripDelimiters(query);
    try {
      Handle.parse(strippedText);
    } catch (IllegalArgumentException handleDefect) {
      return findKey(query, strippedText, handleDefect);
    }
    return outcomes
        .getStatus(principal, strippedText)
        .thenApply(report -> new Result(report, null));
  }

  private CompletableFuture<Result> findKey(
      String query, String strippedText, IllegalArgumentException handleDefect) {
    String trimmedText = CharMatcher.whitespace().trimFrom(query);
    List<String> enteredKeys = Stream.of(trimmedText, query).filter(Limits::isValidKey).toList();
    if (enteredKeys.isEmpty()) {
      throw new IllegalArgumentException(
          "A key has 1 to %d bytes, and the text is no handle either. %s"
              .formatted(Limits.MAX_KEY_BYTES, handleDefect.getMessage()));
    }
    List<CompletableFuture<Optional<Report>>> lookups =
        Stream.concat(enteredKeys.stream(), Stream.of(strippedText).filter(Limits::isValidKey))
            .distinct()
            .map(this::lookupPermittedKey)
            .toList();
    return Futures.collectResults(lookups)
        .thenApply(
            results -> {
              List<Report> reports = results.stream().flatMap(Optional::stream).toList();
              if (reports.stream().noneMatch(OutcomeSearch::isStored)
                  && PastedText.resemblesHandle(strippedText, clusterId)) {
                throw createAmbiguity(
                    "The text resembles a damaged handle, and matches no key that you may describe. "
                        + handleDefect.getMessage());
              }
              return selectResult(query, enteredKeys, reports);
            });
  }

  /** Returns nothing if the principal may not describe {@code key}. */
  private CompletableFuture<Optional<Report>> lookupPermittedKey(String key) {
    return outcomes
        .lookupKey(principal, key, null)
        .thenApply(Optional::of)
        .exceptionally(
            failure -> {
              HttpError error = HttpError.fromFailure(failure);
              if (!error.getCode().equals(ErrorCode.NOT_AUTHORIZED.name())) {
                throw error;
              }
              return Optional.empty();
            });
  }

  private Result selectResult(String query, List<String> enteredKeys, List<Report> reports) {
    List<Report> entered =
        reports.stream().filter(report -> enteredKeys.contains(report.key())).toList();
    List<Report> stored = entered.stream().filter(OutcomeSearch::isStored).toList();
    if (entered.isEmpty()) {
      throw HttpError.fromErrorCode(
          ErrorCode.NOT_AUTHORIZED,
          "No ACL allows %s to describe the key %s".formatted(principal, formatVisibly(query)));
    } else if (stored.size() > 1) {
      throw createAmbiguity(
          "Two keys match: %s is %s, and %s is %s"
              .formatted(
                  formatKey(stored.get(0)),
                  stored.get(0).outcome(),
                  formatKey(stored.get(1)),
                  stored.get(1).outcome()));
    }
    Optional<Report> similar = reports.stream().filter(OutcomeSearch::isStored).findFirst();
    if (stored.isEmpty() && similar.isPresent()) {
      throw createAmbiguity(
          "The key %s is not stored, but the similar key %s is. Search for the exact key"
              .formatted(formatKey(entered.get(0)), formatKey(similar.get())));
    }
    Report report = (stored.isEmpty() ? entered : stored).get(0);
    return new Result(
        report,
        query.equals(report.key())
            ? null
            : "This answer is for the key %s, which is %s without the surrounding whitespace."
                .formatted(formatKey(report), formatVisibly(query)));
  }

  private static boolean isStored(Report report) {
    return !report.outcome().equals(KeyState.NOT_FOUND.name());
  }

  private static String formatKey(Report report) {
    return formatVisibly(String.valueOf(report.key()));
  }

  private static HttpError createAmbiguity(String message) {
    return new HttpError(400, "AMBIGUOUS", message);
  }
}

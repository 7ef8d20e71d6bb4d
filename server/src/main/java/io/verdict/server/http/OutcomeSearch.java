package io.verdict.server.http;

import io.verdict.protocol.PastedText;
import io.verdict.protocol.transaction.Handle;
import io.verdict.protocol.transaction.KeyState;
import io.verdict.protocol.transaction.Limits;
import io.verdict.server.http.OutcomeApi.Report;
import io.verdict.server.runtime.Futures;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Answers for text that a person pasted, or names its ambiguity. It decides nothing. */
record OutcomeSearch(OutcomeApi outcomes, UUID clusterId, String principal) {
  CompletableFuture<Report> findOutcome(String query) {
    String text = PastedText.stripDelimiters(query);
    try {
      Handle.parse(text);
    } catch (IllegalArgumentException handleDefect) {
      return findKey(query, text, handleDefect);
    }
    return outcomes.getStatus(principal, text);
  }

  private CompletableFuture<Report> findKey(
      String query, String text, IllegalArgumentException handleDefect) {
    List<String> keys = Stream.of(text, query).distinct().filter(Limits::isValidKey).toList();
    if (keys.isEmpty()) {
      throw new IllegalArgumentException(
          "A key has 1 to %d bytes, and the text is no handle either. %s"
              .formatted(Limits.MAX_KEY_BYTES, handleDefect.getMessage()));
    }
    return Futures.collectResults(
            keys.stream().map(key -> outcomes.lookupKey(principal, key, null)).toList())
        .thenApply(
            reports -> {
              List<Report> storedKeys =
                  reports.stream()
                      .filter(report -> !report.outcome().equals(KeyState.NOT_FOUND.name()))
                      .toList();
              if (storedKeys.size() > 1) {
                throw createAmbiguity(
                    "Two keys match: %s is %s, and %s is %s"
                        .formatted(
                            PastedText.formatVisibly(text),
                            reports.get(0).outcome(),
                            PastedText.formatVisibly(query),
                            reports.get(1).outcome()));
              } else if (storedKeys.isEmpty() && PastedText.resemblesHandle(text, clusterId)) {
                throw createAmbiguity(
                    "No such key is stored, and the text resembles a damaged handle. "
                        + handleDefect.getMessage());
              }
              return storedKeys.isEmpty() ? reports.get(0) : storedKeys.get(0);
            });
  }

  private static HttpError createAmbiguity(String message) {
    return new HttpError(400, "AMBIGUOUS", message);
  }
}

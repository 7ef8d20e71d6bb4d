package io.verdict.server.node;

import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.LoopMetrics;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Lets the event loop of {@code context} read the state of all the loops of its node. */
record LoopQueries(LoopContext context, Supplier<List<NodeLoop>> loops) {

  List<LoopMetrics> getMetrics() {
    return loops.get().stream().map(loop -> loop.context().metrics()).toList();
  }

  /** Runs {@code query} on each loop in turn, then {@code callback} on this one. */
  <T> void collectResults(Function<NodeLoop, T> query, Consumer<List<T>> callback) {
    queryRemainingLoops(query, new ArrayList<>(), callback);
  }

  private <T> void queryRemainingLoops(
      Function<NodeLoop, T> query, List<T> results, Consumer<List<T>> callback) {
    if (results.size() == loops.get().size()) {
      context.loop().execute(() -> callback.accept(results));
      return;
    }
    NodeLoop next = loops.get().get(results.size());
    next.context()
        .loop()
        .execute(
            () -> {
              results.add(query.apply(next));
              queryRemainingLoops(query, results, callback);
            });
  }
}

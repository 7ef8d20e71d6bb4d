package io.verdict.simulation;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of one seed.
 *
 * @param failure the first violation, or null if the seed passed
 * @param traceHash a hash of every event time and message, equal in every run of the seed
 * @param counters how often each fault, answer and rare event occurred
 */
public record SimulationResult(
    long seed,
    @Nullable String failure,
    double simulatedSeconds,
    long committedCount,
    String traceHash,
    Map<String, Long> counters) {}

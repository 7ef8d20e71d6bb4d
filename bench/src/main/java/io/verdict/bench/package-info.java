/**
 * The load generator. {@link io.verdict.bench.Benchmark} directs load processes that run producers
 * and consumers and record a history, from which it derives the check and the latencies.
 */
@NullMarked
package io.verdict.bench;

import org.jspecify.annotations.NullMarked;

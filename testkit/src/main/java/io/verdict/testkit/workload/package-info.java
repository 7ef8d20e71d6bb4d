/**
 * The load generator. {@link io.verdict.testkit.workload.Benchmark} directs load processes that run
 * producers and consumers and record a history, from which it derives the check and the latencies.
 */
@NullMarked
package io.verdict.testkit.workload;

import org.jspecify.annotations.NullMarked;

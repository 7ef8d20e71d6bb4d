/** Workload files, and the records that they describe. */
@NullMarked
package io.verdict.bench.workload;

import org.jspecify.annotations.NullMarked;

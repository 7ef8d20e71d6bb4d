/** The statistics and reports of a run. */
@NullMarked
package io.verdict.bench.report;

import org.jspecify.annotations.NullMarked;

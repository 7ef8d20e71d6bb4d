/** Micrometer metrics. The application supplies micrometer-core. */
@NullMarked
package io.verdict.client.metrics;

import org.jspecify.annotations.NullMarked;

/** The client libraries and clusters under test. */
@NullMarked
package io.verdict.bench.driver;

import org.jspecify.annotations.NullMarked;

/** The commands of {@code bin/verdict}. */
@NullMarked
package io.verdict.cli;

import org.jspecify.annotations.NullMarked;

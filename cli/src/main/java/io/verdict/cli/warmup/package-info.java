/**
 * Has the JVM compile the commit path before clients use it, by running checkouts on a scratch
 * cluster inside the process. See journal/decisions/warm-up.md.
 */
@NullMarked
package io.verdict.cli.warmup;

import org.jspecify.annotations.NullMarked;

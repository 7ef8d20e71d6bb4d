/** The events that clients observed, and their files. */
@NullMarked
package io.verdict.independent.history;

import org.jspecify.annotations.NullMarked;

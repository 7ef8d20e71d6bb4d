/** A second check of the promises, written from the documentation alone. */
@NullMarked
package io.verdict.independent;

import org.jspecify.annotations.NullMarked;

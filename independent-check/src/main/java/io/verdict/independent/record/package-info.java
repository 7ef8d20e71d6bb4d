/** Clients that use the public API and record what they send and receive. */
@NullMarked
package io.verdict.independent.record;

import org.jspecify.annotations.NullMarked;

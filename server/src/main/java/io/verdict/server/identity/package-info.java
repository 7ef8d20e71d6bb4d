/** A data directory, and the files that record its identity and history. */
@NullMarked
package io.verdict.server.identity;

import org.jspecify.annotations.NullMarked;

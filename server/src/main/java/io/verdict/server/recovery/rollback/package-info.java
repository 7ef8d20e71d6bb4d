/** Detects a data directory that returned to an old copy, or that a restore left behind. */
@NullMarked
package io.verdict.server.recovery.rollback;

import org.jspecify.annotations.NullMarked;

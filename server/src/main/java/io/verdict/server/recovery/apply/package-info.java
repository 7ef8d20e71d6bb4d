/** The third step of a recovery: stores a plan in the data directory of a stopped node. */
@NullMarked
package io.verdict.server.recovery.apply;

import org.jspecify.annotations.NullMarked;

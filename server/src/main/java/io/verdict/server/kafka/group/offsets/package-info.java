/** Commits, reads and expiry of consumer offsets. */
@NullMarked
package io.verdict.server.kafka.group.offsets;

import org.jspecify.annotations.NullMarked;

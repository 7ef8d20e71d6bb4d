/** The compaction of a partition, and the index of its compacted records. */
@NullMarked
package io.verdict.server.partition.compaction;

import org.jspecify.annotations.NullMarked;

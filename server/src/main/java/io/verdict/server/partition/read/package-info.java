/** Reads of a partition's committed records and markers. */
@NullMarked
package io.verdict.server.partition.read;

import org.jspecify.annotations.NullMarked;

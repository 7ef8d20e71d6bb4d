/** A partition's open transactions, and their votes and inquiries to the shards. */
@NullMarked
package io.verdict.server.partition.transaction;

import org.jspecify.annotations.NullMarked;

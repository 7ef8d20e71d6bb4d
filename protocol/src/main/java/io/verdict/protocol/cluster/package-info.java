/** Finds and reaches the leader of each group, for clients and nodes alike. */
@NullMarked
package io.verdict.protocol.cluster;

import org.jspecify.annotations.NullMarked;

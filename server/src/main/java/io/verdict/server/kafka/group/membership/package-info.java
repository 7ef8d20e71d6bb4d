/** Joins, sessions and subscriptions of group members. */
@NullMarked
package io.verdict.server.kafka.group.membership;

import org.jspecify.annotations.NullMarked;

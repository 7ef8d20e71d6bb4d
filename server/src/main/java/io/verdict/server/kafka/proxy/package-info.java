/** Lets one broker serve all partitions of a client, by calling their leaders. */
@NullMarked
package io.verdict.server.kafka.proxy;

import org.jspecify.annotations.NullMarked;

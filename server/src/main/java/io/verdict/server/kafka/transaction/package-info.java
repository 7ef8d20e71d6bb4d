/** Maps a Kafka producer's transactions onto the state log. */
@NullMarked
package io.verdict.server.kafka.transaction;

import org.jspecify.annotations.NullMarked;

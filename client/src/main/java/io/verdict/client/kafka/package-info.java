/** Kafka's {@code Producer} interface on the native client. */
@NullMarked
package io.verdict.client.kafka;

import org.jspecify.annotations.NullMarked;

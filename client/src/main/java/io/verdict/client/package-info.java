/**
 * The native client: {@link io.verdict.client.VerdictProducer} commits transactions, and {@link
 * io.verdict.client.VerdictAdmin} resolves their handles and manages topics. Records are read with
 * any Kafka consumer.
 */
@NullMarked
package io.verdict.client;

import org.jspecify.annotations.NullMarked;

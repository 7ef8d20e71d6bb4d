/**
 * The Kafka protocol: one handler per API, with kafka-clients as the codec. Only {@link
 * io.verdict.server.kafka.NettyKafkaTransport} knows about sockets.
 */
@NullMarked
package io.verdict.server.kafka;

import org.jspecify.annotations.NullMarked;

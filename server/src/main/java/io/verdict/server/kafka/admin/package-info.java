/** The APIs of Kafka's admin client. */
@NullMarked
package io.verdict.server.kafka.admin;

import org.jspecify.annotations.NullMarked;

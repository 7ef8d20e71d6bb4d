/** The APIs that name brokers, leaders and coordinators. */
@NullMarked
package io.verdict.server.kafka.metadata;

import org.jspecify.annotations.NullMarked;

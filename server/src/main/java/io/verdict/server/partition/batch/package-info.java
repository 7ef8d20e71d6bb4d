/** Kafka's v2 record batch: its layout, validation and compression. */
@NullMarked
package io.verdict.server.partition.batch;

import org.jspecify.annotations.NullMarked;

/** The APIs that read records and offsets. */
@NullMarked
package io.verdict.server.kafka.fetch;

import org.jspecify.annotations.NullMarked;

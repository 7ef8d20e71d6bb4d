/** The APIs that write records and end transactions. */
@NullMarked
package io.verdict.server.kafka.produce;

import org.jspecify.annotations.NullMarked;

/**
 * Compares the nodes' measurements, and tells a fault from a queue, for brokers and controllers.
 */
@NullMarked
package io.verdict.server.liveness;

import org.jspecify.annotations.NullMarked;

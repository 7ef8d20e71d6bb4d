/** The allocation, propagation and closing of producer epochs. */
@NullMarked
package io.verdict.server.coordinator.epoch;

import org.jspecify.annotations.NullMarked;

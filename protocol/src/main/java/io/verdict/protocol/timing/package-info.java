/**
 * The timing model. Every timeout of the protocol derives here from the base values of {@link
 * io.verdict.protocol.timing.Timing} or from measured round trips.
 */
@NullMarked
package io.verdict.protocol.timing;

import org.jspecify.annotations.NullMarked;

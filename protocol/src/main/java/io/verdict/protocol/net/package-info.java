/**
 * The clock, event loop and network interfaces. They have a real and a simulated implementation.
 */
@NullMarked
package io.verdict.protocol.net;

import org.jspecify.annotations.NullMarked;

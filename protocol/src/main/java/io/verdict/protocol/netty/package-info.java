/** The real event loops and TCP transport. */
@NullMarked
package io.verdict.protocol.netty;

import org.jspecify.annotations.NullMarked;

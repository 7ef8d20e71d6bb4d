/** Records when sampled transactions pass each stage of the commit path. */
@NullMarked
package io.verdict.protocol.trace;

import org.jspecify.annotations.NullMarked;

/** Routes connections around a failed link, through a third node. */
@NullMarked
package io.verdict.protocol.routing;

import org.jspecify.annotations.NullMarked;

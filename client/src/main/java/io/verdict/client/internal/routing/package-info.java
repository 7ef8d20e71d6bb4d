/** A client's connections to gateways and leaders. It is not public API. */
@NullMarked
package io.verdict.client.internal.routing;

import org.jspecify.annotations.NullMarked;

/** The messages of the native protocol, in one sealed family per service. */
@NullMarked
package io.verdict.protocol.message;

import org.jspecify.annotations.NullMarked;

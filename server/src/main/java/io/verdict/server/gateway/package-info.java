/** Carries native producers' messages between one node and all leaders. */
@NullMarked
package io.verdict.server.gateway;

import org.jspecify.annotations.NullMarked;

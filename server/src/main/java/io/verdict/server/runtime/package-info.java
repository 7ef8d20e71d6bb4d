/** The disk and background thread interfaces, and their real implementations. */
@NullMarked
package io.verdict.server.runtime;

import org.jspecify.annotations.NullMarked;

/** Values shared by every kind of replicated log. */
@NullMarked
package io.verdict.protocol.log;

import org.jspecify.annotations.NullMarked;

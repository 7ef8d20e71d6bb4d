/** Types shared by nodes and clients. */
@NullMarked
package io.verdict.protocol;

import org.jspecify.annotations.NullMarked;

/** The protocol of the producer's calls. It is not public API. */
@NullMarked
package io.verdict.client.internal.producer;

import org.jspecify.annotations.NullMarked;

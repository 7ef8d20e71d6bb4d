/** The cluster metadata that the metadata log replicates. */
@NullMarked
package io.verdict.protocol.metadata;

import org.jspecify.annotations.NullMarked;

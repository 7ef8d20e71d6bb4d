/** The admission of producers and their writes, and the detection of duplicates. */
@NullMarked
package io.verdict.server.partition.write;

import org.jspecify.annotations.NullMarked;

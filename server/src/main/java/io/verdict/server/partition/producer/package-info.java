/** What a broker knows about producers: their epochs and their sequence states. */
@NullMarked
package io.verdict.server.partition.producer;

import org.jspecify.annotations.NullMarked;

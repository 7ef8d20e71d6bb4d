/** The generators and consumers of a load process. */
@NullMarked
package io.verdict.bench.load;

import org.jspecify.annotations.NullMarked;

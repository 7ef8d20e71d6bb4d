/** Types that the handlers of several packages share, and that know no connection. */
@NullMarked
package io.verdict.server.kafka.common;

import org.jspecify.annotations.NullMarked;

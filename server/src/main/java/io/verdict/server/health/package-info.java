/** The one diagnosis behind {@code verdict health}, the status page and the problem metrics. */
@NullMarked
package io.verdict.server.health;

import org.jspecify.annotations.NullMarked;

/** What the producer and the admin client share. No class below this package is public API. */
@NullMarked
package io.verdict.client.internal;

import org.jspecify.annotations.NullMarked;

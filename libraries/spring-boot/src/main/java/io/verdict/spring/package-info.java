/** Runs Spring Kafka's transactions on the native client. */
@NullMarked
package io.verdict.spring;

import org.jspecify.annotations.NullMarked;

/** A consumer for side effects that must not be repeated, such as charging a customer. */
@NullMarked
package io.verdict.client.consumer;

import org.jspecify.annotations.NullMarked;

package io.verdict.protocol.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The number that identifies a record among the subtypes of a sealed interface. It is part of the
 * format: never change or reuse one.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Tag {
  /** From 0 to 1023; values below 128 take one byte. */
  int value();
}

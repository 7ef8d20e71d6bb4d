package io.verdict.protocol.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks an optional component, which may be appended to a released record. A reader skips the tags
 * that it does not know.
 *
 * <p>An absent field is null if its type is {@code @Nullable}, and otherwise 0, false, empty or the
 * first enum constant. Other types must be {@code @Nullable}. That value is never encoded, so it
 * must mean what the record meant without the field.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface TaggedField {
  /** From 0 to 1023, and ascending within a record. Never change or reuse one. */
  int value();
}

/** A checkout pipeline that never charges a customer twice. */
@NullMarked
package io.verdict.example;

import org.jspecify.annotations.NullMarked;

/** The checks of a recorded history against the promises. */
@NullMarked
package io.verdict.independent.check;

import org.jspecify.annotations.NullMarked;

/** Transaction ids, decisions and handles. */
@NullMarked
package io.verdict.protocol.transaction;

import org.jspecify.annotations.NullMarked;

/** The binary format of messages, log entries and snapshots, derived from record declarations. */
@NullMarked
package io.verdict.protocol.codec;

import org.jspecify.annotations.NullMarked;

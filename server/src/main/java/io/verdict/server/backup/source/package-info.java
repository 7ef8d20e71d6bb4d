/** A running node's part in an online backup: it takes cuts, and serves committed entries. */
@NullMarked
package io.verdict.server.backup.source;

import org.jspecify.annotations.NullMarked;

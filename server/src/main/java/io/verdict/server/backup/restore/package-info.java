/** Builds a node's data directory from a restore point of an online backup. */
@NullMarked
package io.verdict.server.backup.restore;

import org.jspecify.annotations.NullMarked;

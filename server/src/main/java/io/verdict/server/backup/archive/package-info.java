/** The layout of an online backup in an object store. See docs/backup.md. */
@NullMarked
package io.verdict.server.backup.archive;

import org.jspecify.annotations.NullMarked;

/** Offline backups of a whole cluster, and their restore. */
@NullMarked
package io.verdict.server.recovery.backup;

import org.jspecify.annotations.NullMarked;

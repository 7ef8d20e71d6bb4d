/** The archiver: a client that copies a running cluster into an archive. */
@NullMarked
package io.verdict.server.backup.copy;

import org.jspecify.annotations.NullMarked;

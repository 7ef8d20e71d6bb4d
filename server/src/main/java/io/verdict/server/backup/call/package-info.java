/** Requests and asynchronous steps, for both ends of an online backup. */
@NullMarked
package io.verdict.server.backup.call;

import org.jspecify.annotations.NullMarked;

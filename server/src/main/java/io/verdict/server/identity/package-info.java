/**
 * Establishes who a node is before it serves: cluster founding, and detection of an empty or old
 * disk.
 */
@NullMarked
package io.verdict.server.identity;

import org.jspecify.annotations.NullMarked;

/** Authenticates a node's peers, and authorizes clients' requests against the replicated ACLs. */
@NullMarked
package io.verdict.server.security;

import org.jspecify.annotations.NullMarked;

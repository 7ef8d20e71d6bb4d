/** Access rules, credentials, and the TLS and SCRAM settings that nodes and clients share. */
@NullMarked
package io.verdict.protocol.security;

import org.jspecify.annotations.NullMarked;

package io.verdict.protocol.security;

import org.apache.kafka.common.security.scram.internals.ScramMechanism;

/**
 * Identifies a {@link ScramVerifier}. A user has at most one per mechanism.
 *
 * @param mechanism {@code SCRAM-SHA-256} or {@code SCRAM-SHA-512}
 */
public record ScramUser(String name, String mechanism) {
  public ScramUser {
    Acl.checkPrincipal(Acl.PRINCIPAL_PREFIX + name);
    if (!ScramMechanism.isScram(mechanism)) {
      throw new IllegalArgumentException(
          "Mechanism '" + mechanism + "' is neither SCRAM-SHA-256 nor SCRAM-SHA-512");
    }
  }
}

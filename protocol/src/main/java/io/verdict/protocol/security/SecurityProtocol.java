package io.verdict.protocol.security;

import java.util.Locale;

/** The values of {@code security.protocol}. SASL without TLS is deliberately absent. */
public enum SecurityProtocol {
  PLAINTEXT,
  SSL,
  SASL_SSL;

  public static SecurityProtocol parse(String text) {
    String name = text.strip().toUpperCase(Locale.ROOT);
    if (!name.matches("PLAINTEXT|SSL|SASL_SSL")) {
      throw new IllegalArgumentException(
          "security.protocol must be PLAINTEXT, SSL or SASL_SSL, not '" + text + "'");
    }
    return valueOf(name);
  }
}

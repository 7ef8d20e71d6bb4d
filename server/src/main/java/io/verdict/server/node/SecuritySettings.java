package io.verdict.server.node;

import io.verdict.protocol.net.Address;
import java.net.InetAddress;
import java.net.UnknownHostException;

/** Interprets a node's security settings. */
final class SecuritySettings {
  private SecuritySettings() {}

  /** Refuses to expose a node that does not authenticate, unless the settings ask for it. */
  static void checkListener(Settings settings, Address listener) throws UnknownHostException {
    if (!settings.getBoolean(Setting.ALLOW_UNAUTHENTICATED)
        && !InetAddress.getByName(listener.host()).isLoopbackAddress()) {
      throw new IllegalArgumentException(
          "listener="
              + listener
              + " is not a loopback address, and clients are not authenticated. Set security.protocol to SSL or SASL_SSL, or allow.unauthenticated=true");
    }
  }
}

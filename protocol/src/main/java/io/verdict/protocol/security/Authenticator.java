package io.verdict.protocol.security;

import javax.net.ssl.SSLSession;
import javax.security.sasl.SaslException;
import org.jspecify.annotations.Nullable;

/** Establishes who is at the other end of a node's connections. It is thread-safe. */
public interface Authenticator {
  /** Returns the node's certificate and trust store, for accepted and opened connections. */
  TlsContext getTls();

  /** Returns the principal of the peer's verified certificate, or null if it has none. */
  @Nullable String findCertificatePrincipal(SSLSession session);

  /** Returns whether the holder of a certificate with this principal may act as a node. */
  boolean isNodePrincipal(String certificatePrincipal);

  /** Returns whether the loop, which must be the caller, has received the SCRAM verifiers. */
  boolean isReady(int loopIndex);

  /** Starts an exchange that is confined to the calling loop, or throws if SCRAM is disabled. */
  ScramExchange startExchange(int loopIndex, String mechanism) throws SaslException;
}

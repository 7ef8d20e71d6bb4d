package io.verdict.cli.warmup;

import io.verdict.protocol.security.Authenticator;
import io.verdict.protocol.security.ScramExchange;
import io.verdict.protocol.security.TlsContext;
import javax.net.ssl.SSLSession;
import javax.security.sasl.SaslException;
import org.jspecify.annotations.Nullable;

/** Admits only the certificates of nodes, so a {@link ScratchCluster} needs no access rules. */
record ScratchAuthenticator(Authenticator delegate) implements Authenticator {
  @Override
  public TlsContext getTls() {
    return delegate.getTls();
  }

  @Override
  public @Nullable String findCertificatePrincipal(SSLSession session) {
    String principal = delegate.findCertificatePrincipal(session);
    return principal != null && isNodePrincipal(principal) ? principal : null;
  }

  @Override
  public boolean isNodePrincipal(String certificatePrincipal) {
    return delegate.isNodePrincipal(certificatePrincipal);
  }

  @Override
  public boolean isReady(int loopIndex) {
    return true;
  }

  @Override
  public ScramExchange startExchange(int loopIndex, String mechanism) throws SaslException {
    throw new SaslException("The warm-up's cluster accepts no password");
  }
}

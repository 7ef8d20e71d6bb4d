package io.verdict.server.security;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.security.Acl;
import io.verdict.protocol.security.Authenticator;
import io.verdict.protocol.security.ScramExchange;
import io.verdict.protocol.security.ScramUser;
import io.verdict.protocol.security.ScramVerifier;
import io.verdict.protocol.security.TlsContext;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import javax.net.ssl.SSLSession;
import javax.security.sasl.SaslException;
import org.apache.kafka.common.security.ssl.SslPrincipalMapper;
import org.jspecify.annotations.Nullable;

/** Authenticates nodes by certificate, and clients by certificate or SCRAM. */
public final class NodeAuthenticator implements Authenticator {
  private final TlsContext tls;
  private final SslPrincipalMapper principalMapper;
  private final Set<String> nodePrincipals;
  private final boolean scramEnabled;
  private volatile List<ClusterView> viewsByLoop = List.of();

  /** Loads the stores, and checks that other nodes can reach this one at {@code addresses}. */
  public NodeAuthenticator(
      Map<String, ?> tlsProperties,
      List<Address> addresses,
      SslPrincipalMapper principalMapper,
      Set<String> nodePrincipals,
      boolean scramEnabled) {
    this.principalMapper = principalMapper;
    this.nodePrincipals = nodePrincipals;
    this.scramEnabled = scramEnabled;
    tls =
        new TlsContext(
            tlsProperties, new TlsContext.NodeRequirements(addresses, this::isNodeSession));
  }

  /** Supplies the verifiers once the node serves. Each element is read only on its own loop. */
  public void setMetadata(List<ClusterView> viewsByLoop) {
    this.viewsByLoop = viewsByLoop;
  }

  @Override
  public TlsContext getTls() {
    return tls;
  }

  @Override
  public @Nullable String findCertificatePrincipal(SSLSession session) {
    try {
      String principal =
          Acl.PRINCIPAL_PREFIX + principalMapper.getName(session.getPeerPrincipal().getName());
      Acl.checkPrincipal(principal);
      return principal;
    } catch (IOException | IllegalArgumentException absentOrUnmapped) {
      return null;
    }
  }

  @Override
  public boolean isNodePrincipal(String certificatePrincipal) {
    return nodePrincipals.contains(certificatePrincipal);
  }

  @Override
  public boolean isReady(int loopIndex) {
    return !viewsByLoop.isEmpty()
        && viewsByLoop.get(loopIndex).getMetadata().getVersion() > 0
        && viewsByLoop.get(loopIndex).isMetadataCaughtUp();
  }

  @Override
  public ScramExchange startExchange(int loopIndex, String mechanism) throws SaslException {
    if (!scramEnabled) {
      throw new SaslException("The node's security.protocol=SSL accepts certificates only");
    }
    return new ScramExchange(mechanism, user -> findAccount(loopIndex, user));
  }

  private boolean isNodeSession(SSLSession session) {
    String principal = findCertificatePrincipal(session);
    return principal != null && isNodePrincipal(principal);
  }

  public boolean acceptsPasswords() {
    return scramEnabled;
  }

  /** Returns a user's verifier for each mechanism that has one. The loop must be the caller. */
  public List<ScramVerifier> findVerifiers(int loopIndex, String userName) {
    return Stream.of("SCRAM-SHA-512", "SCRAM-SHA-256")
        .map(mechanism -> findVerifier(loopIndex, new ScramUser(userName, mechanism)))
        .filter(Objects::nonNull)
        .toList();
  }

  private @Nullable ScramAccount findAccount(int loopIndex, ScramUser user) {
    ScramVerifier verifier = findVerifier(loopIndex, user);
    ClusterView view = viewsByLoop.get(loopIndex);
    return verifier == null
        ? null
        : new ScramAccount(verifier, view.getMetadata().getAccess(), view::isMetadataCaughtUp);
  }

  /** A node's principal is a super user, which a password must not be able to impersonate. */
  private @Nullable ScramVerifier findVerifier(int loopIndex, ScramUser user) {
    return isNodePrincipal(Acl.PRINCIPAL_PREFIX + user.name())
        ? null
        : viewsByLoop.get(loopIndex).getMetadata().getAccess().getVerifiers().get(user);
  }
}

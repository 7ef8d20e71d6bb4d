package io.verdict.server.http;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.ThrottledLog;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.security.Acl;
import io.verdict.protocol.security.Operation;
import io.verdict.protocol.security.ResourceType;
import io.verdict.server.security.Authorizer;
import io.verdict.server.security.NodeAuthenticator;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Authenticates requests, applies the ACLs, and rejects requests made by other web sites. */
final class AccessControl {
  private static final ThrottledLog FAILURES = new ThrottledLog(AccessControl.class);
  private static final String BASIC_PREFIX = "Basic ";

  private final ObservedNode node;
  private final @Nullable NodeAuthenticator authenticator;
  private final List<String> hostNames;
  private final PasswordChecker passwords = new PasswordChecker();

  AccessControl(
      ObservedNode node, @Nullable NodeAuthenticator authenticator, List<String> hostNames) {
    this.node = node;
    this.authenticator = authenticator;
    this.hostNames = hostNames;
  }

  /**
   * Rejects a request of another site's page. Such a page could also have its own name resolve to
   * this node (DNS rebinding); with TLS the certificate prevents that, and otherwise the Host does.
   */
  void checkOrigin(Request request) {
    String authority = request.headers().get("Host", "");
    String host = HostAndPort.fromString(authority).getHost();
    if (authenticator == null
        && !InetAddresses.isInetAddress(host)
        && hostNames.stream().noneMatch(host::equalsIgnoreCase)) {
      throw new HttpError(
          403, "HOST_NOT_ALLOWED", "Host '" + host + "' is not in http.allowed.hosts");
    }
    String origin = request.headers().get("Origin");
    if (origin != null
        && !origin.equalsIgnoreCase("http://" + authority)
        && !origin.equalsIgnoreCase("https://" + authority)) {
      throw new HttpError(
          403, "CROSS_ORIGIN", "Requests from origin '" + origin + "' are not allowed");
    }
  }

  /** Returns the principal of the Basic credentials, or else of the client certificate. */
  CompletableFuture<String> authenticateRequest(Request request) {
    if (authenticator == null) {
      return CompletableFuture.completedFuture(Peer.ANONYMOUS);
    }
    String header = request.headers().get("Authorization");
    if (header != null) {
      return checkPassword(authenticator, header);
    }
    String principal =
        authenticator.findCertificatePrincipal(Objects.requireNonNull(request.tlsSession()));
    if (principal == null) {
      throw createRejection("The request has neither Basic credentials nor a trusted certificate");
    }
    return CompletableFuture.completedFuture(principal);
  }

  /** Fails unless an ACL allows the operation on each of {@code names}. */
  CompletableFuture<Void> authorizeRequest(
      String principal, Operation operation, ResourceType type, String... names) {
    return checkPermission(
        principal,
        operation,
        type,
        authorizer ->
            Stream.of(names)
                .map(name -> authorizer.authorizeRequest(principal, operation, type, name))
                .filter(error -> error != ErrorCode.NONE)
                .findFirst()
                .orElse(ErrorCode.NONE));
  }

  /** Fails unless an ACL allows the operation on some resource of {@code type}. */
  CompletableFuture<Void> authorizeOnAny(String principal, Operation operation, ResourceType type) {
    return checkPermission(
        principal,
        operation,
        type,
        authorizer ->
            authorizer.isAllowedOnAny(principal, operation, type)
                ? ErrorCode.NONE
                : authorizer.denyRequest(principal, operation, type, Acl.ANY_RESOURCE));
  }

  private CompletableFuture<Void> checkPermission(
      String principal,
      Operation operation,
      ResourceType type,
      Function<Authorizer, ErrorCode> check) {
    if (authenticator == null) {
      return CompletableFuture.completedFuture(null);
    }
    return node.queryFirstLoop(loop -> check.apply(loop.context().authorizer()))
        .thenAccept(
            error -> {
              if (error == ErrorCode.NOT_AUTHORIZED) {
                throw HttpError.fromErrorCode(
                    error,
                    "No ACL allows %s on this %s to %s".formatted(operation, type, principal));
              } else if (error != ErrorCode.NONE) {
                throw HttpError.createUnavailable("The node has not received the ACLs yet");
              }
            });
  }

  /** Allows a transaction's owner, and whoever has {@code operation} on that owner. */
  CompletableFuture<Void> authorizeOnOwner(
      String principal, Operation operation, Supplier<CompletableFuture<String>> getOwner) {
    CompletableFuture<Void> allowed = CompletableFuture.completedFuture(null);
    return authenticator == null
        ? allowed
        : getOwner
            .get()
            .thenCompose(
                owner ->
                    owner.equals(principal)
                        ? allowed
                        : authorizeRequest(
                            principal, operation, ResourceType.TRANSACTION_OWNER, owner));
  }

  private CompletableFuture<String> checkPassword(NodeAuthenticator verifierSource, String header) {
    if (!verifierSource.acceptsPasswords()) {
      throw createRejection("The node's security.protocol=SSL accepts certificates only");
    }
    List<String> credentials = parseCredentials(header);
    String userName = credentials.get(0);
    return node.queryFirstLoop(
            loop -> {
              if (!verifierSource.isReady(0)) {
                throw HttpError.createUnavailable("The node has not received the users yet");
              }
              return verifierSource.findVerifiers(0, userName);
            })
        .thenCompose(verifiers -> passwords.checkPassword(verifiers, credentials.get(1)))
        .thenApply(
            matches -> {
              if (!matches) {
                FAILURES.logEvent(() -> "HTTP authentication failed for user '" + userName + "'");
                throw createRejection("The user name or password is wrong");
              }
              return Acl.PRINCIPAL_PREFIX + userName;
            });
  }

  /** Returns the user name and the password. */
  @SuppressWarnings("UnusedException") // The parser's messages may quote the password.
  private static List<String> parseCredentials(String header) {
    String expected = "The Authorization header must be Basic with the Base64 of user:password";
    if (!header.regionMatches(true, 0, BASIC_PREFIX, 0, BASIC_PREFIX.length())) {
      throw createRejection(expected);
    }
    try {
      byte[] text = Base64.getDecoder().decode(header.substring(BASIC_PREFIX.length()).strip());
      List<String> parts =
          Splitter.on(':').limit(2).splitToList(new String(text, StandardCharsets.UTF_8));
      Acl.checkPrincipal(Acl.PRINCIPAL_PREFIX + parts.get(0));
      if (parts.size() < 2) {
        throw createRejection(expected);
      }
      return parts;
    } catch (IllegalArgumentException malformed) {
      throw createRejection(expected);
    }
  }

  private static HttpError createRejection(String message) {
    return new HttpError(401, "NOT_AUTHENTICATED", message);
  }
}

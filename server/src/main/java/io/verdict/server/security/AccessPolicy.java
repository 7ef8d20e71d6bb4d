package io.verdict.server.security;

import java.util.Set;

/**
 * The part of authorization that comes from a node's configuration.
 *
 * @param enforced false if clients are not authenticated, in which case everything is allowed
 * @param superUsers the principals that no ACL restricts
 */
public record AccessPolicy(boolean enforced, Set<String> superUsers) {
  public static final AccessPolicy UNRESTRICTED = new AccessPolicy(false, Set.of());
}

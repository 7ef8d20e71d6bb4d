package io.verdict.protocol.security;

import io.verdict.protocol.transaction.Limits;

/**
 * One access rule. A request needs a rule that allows it and none that denies it.
 *
 * @param principal {@code User:NAME}, or {@link #ANY_PRINCIPAL}
 * @param resourceName a name, {@link #ANY_RESOURCE}, or if {@code prefixed} the start of names
 */
public record Acl(
    String principal,
    Operation operation,
    ResourceType resourceType,
    String resourceName,
    boolean prefixed,
    boolean denied) {
  public static final String PRINCIPAL_PREFIX = "User:";
  public static final String ANY_PRINCIPAL = PRINCIPAL_PREFIX + "*";
  public static final String ANY_RESOURCE = "*";

  public Acl {
    checkPrincipal(principal);
    Limits.checkKey("resourceName", resourceName);
    if (resourceType == ResourceType.CLUSTER
        && (prefixed || !resourceName.equals(ResourceType.CLUSTER_NAME))) {
      throw new IllegalArgumentException(
          "The cluster's resource name must be the literal " + ResourceType.CLUSTER_NAME);
    }
  }

  /** Throws {@link IllegalArgumentException} unless {@code principal} is {@code User:NAME}. */
  public static void checkPrincipal(String principal) {
    Limits.checkKey("principal", principal);
    if (!principal.startsWith(PRINCIPAL_PREFIX) || principal.equals(PRINCIPAL_PREFIX)) {
      throw new IllegalArgumentException(
          "Principal '" + principal + "' is not of the form User:NAME");
    }
  }
}

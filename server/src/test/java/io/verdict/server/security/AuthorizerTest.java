package io.verdict.server.security;

import static io.verdict.protocol.security.Operation.ALL;
import static io.verdict.protocol.security.Operation.DESCRIBE;
import static io.verdict.protocol.security.Operation.READ;
import static io.verdict.protocol.security.Operation.RESOLVE;
import static io.verdict.protocol.security.Operation.WRITE;
import static io.verdict.protocol.security.ResourceType.IDEMPOTENCY_KEY;
import static io.verdict.protocol.security.ResourceType.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.protocol.metadata.MetadataImage;
import io.verdict.protocol.security.Acl;
import io.verdict.protocol.security.ResourceType;
import io.verdict.protocol.security.ScramUser;
import io.verdict.protocol.security.ScramVerifier;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class AuthorizerTest {
  private static final String USER = "User:checkout";

  private final MetadataImage image = new MetadataImage();
  private final Authorizer authorizer =
      new Authorizer(new AccessPolicy(true, Set.of("User:admin")), image);

  @Test
  void deniesRetriablyUntilTheMetadataArrives() {
    assertThat(authorizer.authorizeRequest(USER, READ, TOPIC, "orders"))
        .isEqualTo(ErrorCode.NO_QUORUM);
    addAcls();
    assertThat(authorizer.authorizeRequest(USER, READ, TOPIC, "orders"))
        .isEqualTo(ErrorCode.NOT_AUTHORIZED);
    assertThat(authorizer.isAllowed("User:admin", READ, TOPIC, "orders")).isTrue();
  }

  @Test
  void outdatedTopicAclAllowsNothing() {
    addAcls(
        new Acl(USER, READ, TOPIC, "orders", false, false),
        new Acl(USER, ALL, ResourceType.CLUSTER, ResourceType.CLUSTER_NAME, false, false));
    Authorizer outdated = new Authorizer(authorizer.getPolicy(), image, () -> false);

    assertThat(outdated.authorizeRequest(USER, READ, TOPIC, "orders"))
        .isEqualTo(ErrorCode.NO_QUORUM);
    assertThat(outdated.authorizeRequest(USER, READ, TOPIC, "audit"))
        .isEqualTo(ErrorCode.NO_QUORUM);
    assertThat(
            outdated.authorizeRequest(
                "User:admin", READ, ResourceType.CLUSTER, ResourceType.CLUSTER_NAME))
        .isEqualTo(ErrorCode.NONE);
  }

  @Test
  void outdatedClusterAclAllowsNothing() {
    addAcls(new Acl(USER, ALL, ResourceType.CLUSTER, ResourceType.CLUSTER_NAME, false, false));
    Authorizer outdated = new Authorizer(authorizer.getPolicy(), image, () -> false);

    assertThat(
            outdated.authorizeRequest(USER, READ, ResourceType.CLUSTER, ResourceType.CLUSTER_NAME))
        .isEqualTo(ErrorCode.NO_QUORUM);
  }

  @Test
  void matchesPrincipalOperationTypeAndPrefix() {
    addAcls(new Acl(USER, WRITE, IDEMPOTENCY_KEY, "order-", true, false));
    assertThat(authorizer.isAllowed(USER, WRITE, IDEMPOTENCY_KEY, "order-1")).isTrue();
    assertThat(authorizer.isAllowed(USER, DESCRIBE, IDEMPOTENCY_KEY, "order-1")).isTrue();
    assertThat(authorizer.isAllowed(USER, RESOLVE, IDEMPOTENCY_KEY, "order-1")).isFalse();
    assertThat(authorizer.isAllowed(USER, WRITE, IDEMPOTENCY_KEY, "order")).isFalse();
    assertThat(authorizer.isAllowed(USER, WRITE, TOPIC, "order-1")).isFalse();
    assertThat(authorizer.isAllowed("User:other", WRITE, IDEMPOTENCY_KEY, "order-1")).isFalse();
  }

  @Test
  void prefersDenialWhichImpliesNothing() {
    addAcls(
        new Acl(Acl.ANY_PRINCIPAL, ALL, TOPIC, "*", false, false),
        new Acl(USER, WRITE, TOPIC, "audit", false, true));
    assertThat(authorizer.isAllowed(USER, WRITE, TOPIC, "audit")).isFalse();
    assertThat(authorizer.isAllowed(USER, DESCRIBE, TOPIC, "audit")).isTrue();
    assertThat(authorizer.isAllowedOnAny(USER, WRITE, TOPIC)).isTrue();
    addAcls(new Acl(USER, ALL, TOPIC, "*", false, true));
    assertThat(authorizer.isAllowedOnAny(USER, WRITE, TOPIC)).isFalse();
  }

  @Test
  void forgetsCachedPermissionAfterSnapshotWithoutIt() {
    addAcls(new Acl(USER, READ, TOPIC, "orders", false, false));
    MetadataDelta snapshot = image.createSnapshot();
    assertThat(authorizer.isAllowed(USER, READ, TOPIC, "orders")).isTrue();
    image.applySnapshot(2, new MetadataImage().createSnapshot());
    assertThat(authorizer.isAllowed(USER, READ, TOPIC, "orders")).isFalse();
    image.applySnapshot(3, snapshot);
    assertThat(authorizer.isAllowed(USER, READ, TOPIC, "orders")).isTrue();
  }

  @Test
  void hidesAclsAndVerifiersFromSuperUsersToo() {
    addAcls(new Acl(USER, READ, TOPIC, "orders", false, false));
    applyChange(
        new MetadataDelta.SetVerifier(
            ScramVerifier.fromPassword(new ScramUser("a", "SCRAM-SHA-256"), "secret", 4096)));
    assertThat(
            new MetadataFilter(authorizer, image, "User:admin")
                .filterDelta(image.createSnapshot(), List.of()))
        .isEqualTo(new MetadataImage().createSnapshot());
  }

  private void addAcls(Acl... acls) {
    applyChange(new MetadataDelta.AddAcls(List.of(acls)));
  }

  private void applyChange(MetadataDelta.Change change) {
    image.applyDelta(image.getVersion() + 1, new MetadataDelta(List.of(change)));
  }
}

package io.verdict.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.protocol.metadata.MetadataDelta.RemoveVerifier;
import io.verdict.protocol.metadata.MetadataDelta.SetVerifier;
import io.verdict.protocol.metadata.MetadataImage;
import io.verdict.protocol.security.ScramUser;
import io.verdict.protocol.security.ScramVerifier;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScramAccountTest {
  private static final ScramUser USER = new ScramUser("checkout", "SCRAM-SHA-256");

  private final MetadataImage image = new MetadataImage();
  private boolean isCaughtUp = true;

  @Test
  void deletionRevokesALoginAlthoughTheUserIsCreatedAgain() {
    ScramAccount account = createAccount();
    applyChanges(new RemoveVerifier(USER), createPasswordChange("new"));

    assertThat(account.isRevoked()).isTrue();
  }

  @Test
  void passwordChangeAndEqualSnapshotRevokeNothing() {
    ScramAccount account = createAccount();
    applyChanges(createPasswordChange("new"));
    image.applySnapshot(image.getVersion() + 1, image.createSnapshot());

    assertThat(account.isRevoked()).isFalse();
  }

  @Test
  void snapshotWithAnotherPasswordMayHideADeletion() {
    ScramAccount account = createAccount();
    image.applySnapshot(
        image.getVersion() + 2, new MetadataDelta(List.of(createPasswordChange("new"))));

    assertThat(account.isRevoked()).isTrue();
  }

  @Test
  void currentMetadataRevokesALoginWithAnOutdatedPassword() {
    isCaughtUp = false;
    ScramAccount account = createAccount();
    assertThat(account.isRevoked()).isFalse();

    applyChanges(createPasswordChange("new"));
    isCaughtUp = true;

    assertThat(account.isRevoked()).isTrue();
  }

  private ScramAccount createAccount() {
    SetVerifier creation = createPasswordChange("old");
    applyChanges(creation);
    return new ScramAccount(creation.verifier(), image.getAccess(), () -> isCaughtUp);
  }

  private static SetVerifier createPasswordChange(String password) {
    return new SetVerifier(
        ScramVerifier.fromPassword(USER, password, ScramVerifier.MIN_ITERATION_COUNT));
  }

  private void applyChanges(MetadataDelta.Change... changes) {
    image.applyDelta(image.getVersion() + 1, new MetadataDelta(List.of(changes)));
  }
}

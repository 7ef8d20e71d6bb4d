package io.verdict.server.security;

import io.verdict.protocol.metadata.AccessMetadata;
import io.verdict.protocol.security.ScramExchange;
import io.verdict.protocol.security.ScramVerifier;
import java.util.function.BooleanSupplier;

/** The user of one SCRAM login. It is confined to the event loop of its metadata. */
final class ScramAccount implements ScramExchange.Account {
  private final ScramVerifier verifier;
  private final AccessMetadata access;
  private final BooleanSupplier isMetadataCaughtUp;
  private final long creationNumber;

  /** False while the verifier may have been replaced before the login. */
  private boolean isVerifierConfirmed;

  ScramAccount(ScramVerifier verifier, AccessMetadata access, BooleanSupplier isMetadataCaughtUp) {
    this.verifier = verifier;
    this.access = access;
    this.isMetadataCaughtUp = isMetadataCaughtUp;
    creationNumber = access.getCreationNumber(verifier.user());
    isVerifierConfirmed = isMetadataCaughtUp.getAsBoolean();
  }

  @Override
  public ScramVerifier getVerifier() {
    return verifier;
  }

  @Override
  public boolean isRevoked() {
    if (!isVerifierConfirmed && !verifier.hasSameKey(access.getVerifiers().get(verifier.user()))) {
      return true;
    }
    isVerifierConfirmed |= isMetadataCaughtUp.getAsBoolean();
    return access.getCreationNumber(verifier.user()) != creationNumber;
  }
}

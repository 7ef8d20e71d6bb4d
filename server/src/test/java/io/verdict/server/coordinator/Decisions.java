package io.verdict.server.coordinator;

import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import io.verdict.protocol.transaction.Decision;

public final class Decisions {
  private Decisions() {}

  public static Decision.Abort assertAborted(Decision decision) {
    return assertInstanceOf(Decision.Abort.class, decision);
  }
}

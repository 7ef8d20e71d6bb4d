package io.verdict.server.coordinator;

import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import io.verdict.protocol.transaction.Decision;

final class Decisions {
  private Decisions() {}

  static Decision.Abort assertAborted(Decision decision) {
    return assertInstanceOf(Decision.Abort.class, decision);
  }
}

package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.verdict.protocol.net.Versions;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The archiver's check for a rollback while the cluster version is 4. */
class Version4ContinuityTest extends BackupFixture {
  @Override
  int getMaxClusterVersion() {
    return Versions.V4;
  }

  @Test
  @ExpectedToFail(
      value = "a shard of cluster version 4 does not record the processes that have led it",
      withExceptions = MultipleFailuresError.class)
  void refusesARolledBackClusterAfterALongOutageOfTheArchiver() {
    SimulatedArchiver restarted = restartAfterALongOutage(/* isRolledBack= */ true);

    Throwable refusal = catchThrowable(restarted::createPoint);

    assertAll(() -> assertThat(refusal).isNotNull());
    assertThat(refusal).hasMessageContaining("rolled back");
  }
}

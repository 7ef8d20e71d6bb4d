package io.verdict.cli;

import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/** Skips a release. It is a class of its own, so that it runs beside {@link UpgradeIT}. */
@EnabledIfEnvironmentVariable(named = PreviousRelease.DIRECTORY_VARIABLE, matches = ".+")
class UpgradeFromVersion3IT extends UpgradeIT {
  @Override
  PreviousRelease.Version getVersion() {
    return PreviousRelease.Version.RELEASE_0_3;
  }
}

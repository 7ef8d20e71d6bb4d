package io.verdict.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import com.google.common.collect.Iterables;
import io.verdict.server.backup.archive.Manifest;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The archiver replaces a chain that has lost an older object, and no other chain. */
class BackupScrubTest extends BackupFixture {
  @Test
  void startsANewChainAfterTheLossOfOneOlderDataObject() {
    var run = archiver.startRun(ofMillis(1), null);
    while (archiver.points.size() < 1_010) {
      scenario.runFor(ofSeconds(1));
    }
    commitKey(TOPIC, "first");
    scenario.runFor(ofSeconds(3));

    store.objects.remove(
        Iterables.find(
            store.objects.keySet(),
            name -> name.startsWith("chains/000001/000001/") && name.endsWith(".data")));
    scenario.runFor(ofMinutes(3).plusSeconds(10));

    assertThat(run).isNotDone();
    Manifest point = Iterables.getLast(archiver.points).manifest();
    assertThat(point.id().chain()).isEqualTo(2);
    assertThat(readRecords(startCopy(point), TOPIC).values()).containsExactly("first");
  }

  @Test
  @ExpectedToFail(
      value = "the archiver checks the older objects only once a minute",
      withExceptions = MultipleFailuresError.class)
  void addsNoPointToAChainThatHasLostAnOlderObject() {
    var run = archiver.startRun(ofSeconds(1), null);
    scenario.runFor(ofSeconds(5));
    store.objects.remove(Iterables.find(store.objects.keySet(), name -> name.endsWith(".data")));
    archiver.points.clear();

    scenario.runFor(ofSeconds(5));

    assertThat(run).isNotDone();
    assertAll(
        () -> assertThat(archiver.points).noneMatch(point -> point.manifest().id().chain() == 1));
  }

  @Test
  void keepsAChainThatHasTheObjectsOfAFailedRound() {
    var run = archiver.startRun(ofSeconds(1), null);
    scenario.runFor(ofSeconds(3));
    store.failsBeforeWrite = name -> name.endsWith(".manifest");
    commitKey(TOPIC, "first");
    scenario.runFor(ofSeconds(3));
    store.failsBeforeWrite = name -> false;

    scenario.runFor(ofSeconds(70));

    assertThat(run).isNotDone();
    assertThat(Iterables.getLast(archiver.points).manifest().id().chain()).isEqualTo(1);
  }
}

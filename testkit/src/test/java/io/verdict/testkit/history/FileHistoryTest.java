package io.verdict.testkit.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.verdict.testkit.history.CheckResult.Finding;
import io.verdict.testkit.history.Event.Answer;
import io.verdict.testkit.history.Event.Api;
import io.verdict.testkit.history.Event.Arrival;
import io.verdict.testkit.history.Event.Begin;
import io.verdict.testkit.history.Event.Call;
import io.verdict.testkit.history.Event.CommitCall;
import io.verdict.testkit.history.Event.Delivery;
import io.verdict.testkit.history.Event.Disruption;
import io.verdict.testkit.history.Event.Flush;
import io.verdict.testkit.history.Event.Intent;
import io.verdict.testkit.history.Event.ProducerOpen;
import io.verdict.testkit.history.Event.ProducerOutage;
import io.verdict.testkit.history.Event.QuorumLoss;
import io.verdict.testkit.history.Event.Result;
import io.verdict.testkit.history.Event.Seek;
import io.verdict.testkit.history.Event.Subscription;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileHistoryTest {
  @TempDir Path directory;

  private final List<Event> validEvents = new HistoryFixture().history.getEvents();

  @Test
  void readsBackEveryEventTypeAcrossBlocks() throws IOException {
    List<Event> expected = new ArrayList<>();
    for (long time = -5_000; time < 5_000; time++) {
      long id = time * 1_000_003;
      expected.addAll(
          List.of(
              new Arrival(time, id, Intent.ABANDON),
              new Begin(time, id, 1, 2, Api.COMMIT_RECORDS, 3, 4),
              new Flush(time, id, 5, 6),
              new CommitCall(time, id, 7),
              new Answer(time, id, 8, Call.STATUS, time - 9, Result.OPEN, true, -10, 11),
              new Delivery(time, id, 12, 13, 14, 15, 16, 17, Long.MAX_VALUE, true),
              new Subscription(time, 18),
              new Seek(time, 19, 20, 21),
              new ProducerOpen(time, time - 22, 23, 24),
              new ProducerOutage(time, time + 25, 26),
              new Disruption(time, time + 27),
              new QuorumLoss(time, time + 28)));
    }
    FileHistory.writeManifest(
        directory, List.of(writeStream("all", expected, ClockMapping.IDENTITY)));

    List<Event> actual = new ArrayList<>();
    FileHistory.openDirectory(directory).readStream(0, actual::add);

    assertThat(actual).isEqualTo(expected);
    assertThat(Files.size(directory.resolve("all"))).isGreaterThan(3L * HistoryWriter.BLOCK_BYTES);
  }

  @Test
  void rejectsEveryTruncationAndEveryCorruptByte() throws IOException {
    FileHistory.writeManifest(
        directory, List.of(writeStream("all", validEvents, ClockMapping.IDENTITY)));
    assertThat(checkDirectory()).isEmpty();
    Path file = directory.resolve("all");
    byte[] original = Files.readAllBytes(file);

    for (int index = 0; index < original.length; index++) {
      Files.write(file, Arrays.copyOf(original, index));
      assertThat(checkDirectory()).containsExactly(Violation.INCOMPLETE_HISTORY);
      byte[] corrupt = original.clone();
      corrupt[index] ^= 4;
      Files.write(file, corrupt);
      assertThat(checkDirectory()).containsExactly(Violation.INCOMPLETE_HISTORY);
    }
    Files.delete(file);
    assertThat(checkDirectory()).containsExactly(Violation.INCOMPLETE_HISTORY);
  }

  @Test
  void rejectsMissingMalformedOrNewerManifest() throws IOException {
    assertThatThrownBy(this::checkDirectory).hasMessageContaining("its run did not finish");
    Path manifest = directory.resolve(FileHistory.MANIFEST_FILE);
    Files.writeString(manifest, "{\"formatVersion\": 1, \"streams\": [");
    assertThatThrownBy(this::checkDirectory).hasMessageContaining("is malformed");
    Files.writeString(manifest, "{\"formatVersion\": 2}");
    assertThatThrownBy(this::checkDirectory).hasMessageContaining("format version 2");
  }

  @Test
  void toleratesClockErrorWithinTheStatedUncertaintyOnly() throws IOException {
    // With the consumer's clock 50 ms behind, every record seems to precede its commit call.
    long errorNanos = 50_000_000;
    Predicate<Event> isDelivery = Delivery.class::isInstance;
    var producers =
        writeStream(
            "producers",
            validEvents.stream().filter(isDelivery.negate()).toList(),
            ClockMapping.IDENTITY);
    List<Event> deliveries = validEvents.stream().filter(isDelivery).toList();

    var uncertain =
        writeStream("uncertain", deliveries, new ClockMapping(errorNanos, 0, errorNanos));
    FileHistory.writeManifest(directory, List.of(producers, uncertain));
    assertThat(checkDirectory()).isEmpty();

    var exact = writeStream("exact", deliveries, new ClockMapping(errorNanos, 0, 0));
    FileHistory.writeManifest(directory, List.of(producers, exact));
    assertThat(checkDirectory()).contains(Violation.UNREQUESTED_COMMIT);
  }

  private FileHistory.Stream writeStream(String fileName, List<Event> events, ClockMapping clock)
      throws IOException {
    try (HistoryWriter writer = new HistoryWriter(directory.resolve(fileName))) {
      events.forEach(writer);
      return writer.describeStream(clock);
    }
  }

  private List<Violation> checkDirectory() throws IOException {
    return HistoryChecker.checkHistory(
            FileHistory.openDirectory(directory), directory, summary -> {})
        .findings()
        .stream()
        .map(Finding::violation)
        .toList();
  }
}

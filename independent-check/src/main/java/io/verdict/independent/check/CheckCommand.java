package io.verdict.independent.check;

import io.verdict.independent.history.Event;
import io.verdict.independent.history.Event.Answer;
import io.verdict.independent.history.Event.Delivery;
import io.verdict.independent.history.History;
import io.verdict.independent.history.HistoryFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs every check on a history, which it holds in memory. */
@Command(name = "check", description = "Check a history; exit with 1 if it breaks a promise.")
public final class CheckCommand implements Callable<Integer> {
  @Parameters(description = "The directory of the history.")
  private Path historyDirectory;

  @Option(
      names = "--outage",
      split = ",",
      paramLabel = "KIND:START:END",
      description = "A period without a quorum: controllers, partitions or any, in Unix seconds.")
  private List<String> outages = new ArrayList<>();

  static Report checkHistory(History history, List<Outage> outages) {
    Report report = new Report();
    Map<String, Answer> finalAnswers = AnswerChecks.checkAnswers(history, report);
    Map<Long, List<Delivery>> deliveries = DeliveryChecks.checkDeliveries(history, report);
    new OutcomeChecks(finalAnswers, deliveries.keySet(), report).checkOutcomes(history);
    FencingChecks.checkFencing(history, deliveries.keySet(), report);
    new TimingChecks(history, outages, report).checkTiming(deliveries);
    return report;
  }

  @Override
  public Integer call() throws IOException {
    List<Outage> parsedOutages = outages.stream().map(Outage::parseOutage).toList();
    List<Event> events = new ArrayList<>();
    for (String fileName : List.of(HistoryFile.LOAD_FILE_NAME, HistoryFile.REREAD_FILE_NAME)) {
      events.addAll(HistoryFile.readEvents(historyDirectory.resolve(fileName)));
    }
    Report report = checkHistory(new History(events), parsedOutages);
    report.printReport(System.out);
    return report.getViolations().isEmpty() ? 0 : 1;
  }
}

package io.verdict.independent.record;

import io.verdict.client.VerdictAdmin;
import io.verdict.independent.history.Event.Answer;
import io.verdict.independent.history.Event.Query;
import io.verdict.independent.history.Event.Reader;
import io.verdict.independent.history.Event.Run;
import io.verdict.independent.history.Event.Submission;
import io.verdict.independent.history.History;
import io.verdict.independent.history.HistoryFile;
import io.verdict.protocol.transaction.Handle;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Asks for everything again with new clients, which reveals what was lost after its delivery. */
@Command(
    name = "reread",
    description = "After the last fault, resolve every handle and key, and read from offset 0.")
public final class RereadCommand implements Callable<Integer> {
  @Parameters(description = "The directory of the history.")
  private Path historyDirectory;

  @Option(names = "--bootstrap-server", required = true)
  private String bootstrapServers;

  private final Executor executor = Executors.newFixedThreadPool(500);

  @Override
  public Integer call() throws IOException {
    History load =
        new History(HistoryFile.readEvents(historyDirectory.resolve(HistoryFile.LOAD_FILE_NAME)));
    Run run = load.getRun();
    try (HistoryFile history =
            new HistoryFile(historyDirectory.resolve(HistoryFile.REREAD_FILE_NAME));
        VerdictAdmin admin = VerdictAdmin.open(Map.of("bootstrap.servers", bootstrapServers))) {
      AnswerRecorder answers = new AnswerRecorder(admin, history);
      runInParallel(
          Stream.concat(
                  load.streamEvents(Submission.class).map(Submission::handle),
                  load.streamEvents(Answer.class).map(Answer::winner))
              .filter(Objects::nonNull)
              .distinct()
              .map(
                  handle ->
                      () -> answers.resolveHandle(Handle.parse(handle), Query.FINAL_RESOLVE)));
      runInParallel(
          load.streamEvents(Submission.class)
              .map(Submission::key)
              .filter(Objects::nonNull)
              .distinct()
              .map(key -> () -> answers.resolveKey(key, Query.FINAL_RESOLVE)));
      TopicReader reader = new TopicReader(bootstrapServers, run, Reader.REREAD, history);
      reader.readUntilEnd();
      new TopicCopier(bootstrapServers, run).copyUntilEnd(reader.listPartitions());
      new TopicReader(bootstrapServers, run, Reader.COPY, history).readUntilEnd();
    }
    return 0;
  }

  private void runInParallel(Stream<Runnable> tasks) {
    List<CompletableFuture<Void>> futures =
        tasks.map(task -> CompletableFuture.runAsync(task, executor)).toList();
    futures.forEach(CompletableFuture::join);
  }
}

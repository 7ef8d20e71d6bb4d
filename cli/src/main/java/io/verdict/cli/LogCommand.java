package io.verdict.cli;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.LogEntry;
import io.verdict.runtime.FileDisk;
import io.verdict.server.controller.MetadataRecord;
import io.verdict.server.coordinator.format.LoggedCommit;
import io.verdict.server.coordinator.format.StateLogEntry;
import io.verdict.server.partition.log.PartitionEntries;
import io.verdict.server.wal.OfflineLogReader;
import io.verdict.server.wal.OfflineLogReader.LogSummary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "log",
    description = "Inspect the logs of a stopped node.",
    subcommands = LogCommand.Dump.class)
final class LogCommand {
  record LogReport(
      int groupId, String name, long term, long firstIndex, long commitIndex, long lastIndex) {}

  /** One item of an entry; an entry above the stored commit index may or may not be committed. */
  record ItemReport(long index, long term, boolean knownCommitted, String kind, Object content) {}

  @Command(
      name = "dump",
      description =
          "Print a partition's writes and markers, or a shard's decisions. Without --group-id,"
              + " list the node's logs.")
  static final class Dump implements Callable<Integer> {
    @Mixin OutputOptions output = new OutputOptions();

    @Option(
        names = "--data-dir",
        required = true,
        paramLabel = "DIR",
        description = "The node's data.dir.")
    Path directory;

    @Option(
        names = "--group-id",
        paramLabel = "ID",
        description =
            "0 for the metadata log, shard + 1, or a partition's from 'topic describe --json'.")
    @Nullable Integer groupId;

    @Option(names = "--from-index", paramLabel = "INDEX", description = "The first log index.")
    long firstIndex;

    @Override
    public Integer call() throws IOException {
      if (!Files.isDirectory(directory.resolve("wal"))) {
        throw new IllegalArgumentException(directory + " is not a node's data directory");
      }
      try (FileDisk disk = FileDisk.open(directory)) {
        OfflineLogReader reader = OfflineLogReader.open(disk);
        if (groupId == null) {
          reader.getLogs().forEach(this::printLog);
        } else {
          printEntries(reader, groupId);
        }
      }
      output.checkWritten();
      return ExitCode.SUCCESS;
    }

    private void printLog(LogSummary log) {
      LogReport report =
          new LogReport(
              log.groupId(),
              describeGroup(log.groupId()),
              log.currentTerm(),
              log.baseIndex() + 1,
              log.commitIndex(),
              log.lastIndex());
      output.printReport(
          report,
          () ->
              "group %d (%s): term %d, entries %d to %d, committed to at least %d"
                  .formatted(
                      report.groupId(),
                      report.name(),
                      report.term(),
                      report.firstIndex(),
                      report.lastIndex(),
                      report.commitIndex()));
    }

    private void printEntries(OfflineLogReader reader, int id) throws IOException {
      long commitIndex =
          reader.getLogs().stream()
              .filter(log -> log.groupId() == id)
              .mapToLong(LogSummary::commitIndex)
              .sum();
      reader.readEntries(
          id,
          firstIndex,
          (index, entry) -> {
            for (Object item : decodeEntry(id, entry)) {
              String kind =
                  item instanceof LoggedCommit ? "Commit" : item.getClass().getSimpleName();
              output.printReport(
                  new ItemReport(index, entry.term(), index <= commitIndex, kind, item),
                  () -> "index %d term %d: %s".formatted(index, entry.term(), item));
            }
            return !output.command.commandLine().getOut().checkError();
          });
    }

    private static List<?> decodeEntry(int id, LogEntry entry) {
      if (entry.type() != LogEntry.Type.COMMAND) {
        return List.of(entry.type());
      }
      if (id == GroupIds.METADATA) {
        // Only the kinds are printed, because the metadata includes credentials.
        return ((MetadataRecord.Entry) MetadataRecord.CODEC.decode(entry.payload()))
            .delta().changes().stream().map(change -> change.getClass().getSimpleName()).toList();
      }
      if (GroupIds.isPartition(id)) {
        return PartitionEntries.decodeCommand(entry.payload());
      }
      StateLogEntry decoded = StateLogEntry.decodePayload(entry.payload());
      return Stream.concat(decoded.listCommits().stream(), decoded.listOtherRecords().stream())
          .toList();
    }

    private static String describeGroup(int id) {
      if (id == GroupIds.METADATA) {
        return "metadata log";
      }
      return GroupIds.isPartition(id) ? "partition" : "shard " + GroupIds.getShard(id);
    }
  }
}

package io.verdict.cli;

import io.verdict.client.consumer.Cutover;
import java.io.IOException;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code verdict cutover}: see {@link Cutover}. */
@Command(
    name = "cutover",
    description =
        "Declare which records of a mirrored topic an AtMostOnceConsumer group has already"
            + " processed.")
final class CutoverCommand implements Callable<Integer> {
  @Option(names = "--group", required = true, paramLabel = "GROUP")
  String groupId;

  @Option(names = "--topic", required = true, paramLabel = "TOPIC")
  String topic;

  @ArgGroup(multiplicity = "1")
  Selection selection;

  @Mixin ClientOptions client;
  @Mixin OutputOptions output;

  static final class Selection {
    @Option(names = "--end-offsets", description = "It has processed every record so far.")
    boolean usesEndOffsets;

    @Option(
        names = "--offsets",
        split = ",",
        paramLabel = "PARTITION=OFFSET",
        description = "The first unprocessed offset of each partition, in this cluster.")
    @Nullable Map<Integer, Long> offsets;

    @Option(names = "--none", description = "It has processed no record.")
    boolean isNone;
  }

  record CutoverReport(String group, String topic, SortedMap<Integer, Long> offsets) {}

  @Override
  public Integer call() throws IOException {
    Map<String, String> properties = client.readProperties();
    SortedMap<Integer, Long> offsets;
    if (selection.offsets != null) {
      offsets = Cutover.declareOffsets(properties, groupId, topic, selection.offsets);
    } else if (selection.usesEndOffsets) {
      offsets = Cutover.declareEndOffsets(properties, groupId, topic);
    } else {
      offsets = Cutover.declareNone(properties, groupId, topic);
    }
    if (offsets.isEmpty()) {
      throw new IOException(
          "Group '%s' has already processed records of every partition of '%s' in this cluster"
              .formatted(groupId, topic));
    }
    output.printReport(
        new CutoverReport(groupId, topic, offsets),
        () ->
            "Declared the cutover of group '%s' in topic '%s' at the offsets %s."
                .formatted(groupId, topic, offsets));
    return ExitCode.SUCCESS;
  }
}

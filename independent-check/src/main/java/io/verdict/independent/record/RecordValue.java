package io.verdict.independent.record;

import io.verdict.independent.history.Event.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/** The identity of a record, from which its whole value is derived. */
record RecordValue(String runId, long submissionId, int writeIndex) {
  static RecordValue parseValue(String value) {
    String[] fields = value.split(" ", 4);
    return new RecordValue(fields[0], Long.parseLong(fields[1]), Integer.parseInt(fields[2]));
  }

  /** Creates 1 to 4 records. One in three goes to partition 0 or 1, so that orders are tested. */
  static List<ProducerRecord<String, String>> createRecords(
      Run run, long submissionId, int firstWriteIndex) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    List<ProducerRecord<String, String>> records = new ArrayList<>();
    for (int recordCount = random.nextInt(1, 5); records.size() < recordCount; ) {
      TopicPartition target =
          run.getPartition(random.nextInt(random.nextInt(3) == 0 ? 2 : run.partitionCount()));
      RecordValue value =
          new RecordValue(run.runId(), submissionId, firstWriteIndex + records.size());
      records.add(
          new ProducerRecord<>(
              target.topic(), target.partition(), value.formatKey(), value.formatValue()));
    }
    return records;
  }

  /** Returns about 100 bytes, or up to 100 kB for one record in 5,000. */
  String formatValue() {
    SplittableRandom random = new SplittableRandom(submissionId * 100 + writeIndex);
    int repeatCount = random.nextInt(random.nextInt(5000) == 0 ? 6000 : 10);
    String padding = Long.toHexString(random.nextLong()).repeat(repeatCount);
    return formatKey() + " " + padding;
  }

  /** The key is unique, so compaction must keep every record. */
  private String formatKey() {
    return runId + " " + submissionId + " " + writeIndex;
  }
}

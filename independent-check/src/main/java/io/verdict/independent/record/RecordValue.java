package io.verdict.independent.record;

import java.util.SplittableRandom;

/** The identity of a record, from which its whole value is derived. */
record RecordValue(String runId, long submissionId, int writeIndex) {
  static RecordValue parseValue(String value) {
    String[] fields = value.split(" ", 4);
    return new RecordValue(fields[0], Long.parseLong(fields[1]), Integer.parseInt(fields[2]));
  }

  /** Returns about 100 bytes, or up to 100 kB for one record in 5,000. */
  String formatValue() {
    SplittableRandom random = new SplittableRandom(submissionId * 100 + writeIndex);
    int repeatCount = random.nextInt(random.nextInt(5000) == 0 ? 6000 : 10);
    String padding = Long.toHexString(random.nextLong()).repeat(repeatCount);
    return runId + " " + submissionId + " " + writeIndex + " " + padding;
  }
}

package io.verdict.spring;

import java.util.ArrayList;
import java.util.List;

/** Spring's recovery methods take lists, but a poll's records are only iterable. */
final class RecordLists {
  private RecordLists() {}

  static <R> List<R> copyRecords(Iterable<? extends R> records) {
    List<R> recordList = new ArrayList<>();
    records.forEach(recordList::add);
    return recordList;
  }
}

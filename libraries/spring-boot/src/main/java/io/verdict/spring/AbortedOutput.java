package io.verdict.spring;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.springframework.kafka.listener.BatchListenerFailedException;

/**
 * Decides whether an abort may have undone the output of records before the one that a batch
 * listener names. Only the listener knows which input a send belongs to, so counts must decide.
 */
final class AbortedOutput {
  /** The listener's thread learns of another thread's transaction only by its exception. */
  private static final Set<Throwable> FAILURES_OF_SEVERAL_SENDS =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  private AbortedOutput() {}

  static void registerFailure(Throwable failure, int sendCount) {
    if (sendCount > 1) {
      FAILURES_OF_SEVERAL_SENDS.add(failure);
    }
  }

  static boolean mayIncludeEarlierRecords(Exception failure, ConsumerRecords<?, ?> records) {
    ListenerCall call = ListenerCall.getCurrentCall();
    if (call.hasBegunTransaction && !call.hasCommittedTransaction) {
      return true;
    }
    List<Throwable> causes =
        Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause).toList();
    boolean hasSeveralAbortedSends =
        call.uncommittedSendCount > 1
            || causes.stream().anyMatch(FAILURES_OF_SEVERAL_SENDS::contains);
    // With one commit for each earlier record, the aborted sends are the named record's.
    return hasSeveralAbortedSends && call.completeCommitCount < findNamedIndex(causes, records);
  }

  private static int findNamedIndex(List<Throwable> causes, ConsumerRecords<?, ?> records) {
    for (Throwable cause : causes) {
      if (cause instanceof BatchListenerFailedException named) {
        ConsumerRecord<?, ?> record = named.getRecord();
        return record == null ? named.getIndex() : findIndex(record, records);
      }
    }
    return 0;
  }

  private static int findIndex(ConsumerRecord<?, ?> record, ConsumerRecords<?, ?> records) {
    int index = 0;
    for (ConsumerRecord<?, ?> candidate : records) {
      if (candidate.topic().equals(record.topic())
          && candidate.partition() == record.partition()
          && candidate.offset() == record.offset()) {
        break;
      }
      index++;
    }
    return index;
  }
}

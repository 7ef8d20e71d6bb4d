package io.verdict.server.coordinator.format;

import static io.verdict.protocol.InvariantViolation.check;

import io.verdict.protocol.transaction.Decision;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The decisions of {@link #SIZE} consecutive sequences of one epoch. A commit is one bit, and is
 * stored as part of a run; an abort also has its reason and log index.
 */
public final class OutcomePage {
  public static final int SIZE = 1024;

  private static final Decision COMMITTED_AT_UNKNOWN_INDEX =
      new Decision.Commit(Decision.UNKNOWN_INDEX);

  final long pageNumber;
  private final BitSet decided = new BitSet();
  private final TreeMap<Integer, Decision> details = new TreeMap<>();
  private int decidedCount;

  /**
   * The stored form of a page.
   *
   * @param decidedRuns the inclusive start and the exclusive end of each run of decided offsets
   */
  public record Image(long pageNumber, int[] decidedRuns, Map<Integer, Decision> details) {}

  OutcomePage(long pageNumber) {
    this.pageNumber = pageNumber;
  }

  OutcomePage(Image image) {
    this(image.pageNumber());
    int[] runs = image.decidedRuns();
    for (int index = 0; index < runs.length; index += 2) {
      decided.set(runs[index], runs[index + 1]);
    }
    decidedCount = decided.cardinality();
    details.putAll(image.details());
  }

  static long getPageNumber(long sequence) {
    return sequence / SIZE;
  }

  /** Returns null if {@code sequence} is undecided. */
  @Nullable Decision getDecision(long sequence) {
    int offset = (int) (sequence % SIZE);
    return decided.get(offset) ? details.getOrDefault(offset, COMMITTED_AT_UNKNOWN_INDEX) : null;
  }

  void putDecision(long sequence, Decision decision) {
    int offset = (int) (sequence % SIZE);
    check(
        !decided.get(offset),
        "Second decision: sequence=%d, logIndex=%d",
        sequence,
        decision.logIndex());
    decided.set(offset);
    decidedCount++;
    if (!decision.isCommitted()) {
      details.put(offset, decision);
    }
  }

  /** Returns the highest decided sequence; a page has at least one. */
  long getLastSequence() {
    return pageNumber * SIZE + decided.length() - 1;
  }

  boolean isFull() {
    return decidedCount == SIZE;
  }

  long estimateHeapBytes() {
    return 300 + 90L * details.size();
  }

  Image createImage() {
    IntArrayList runs = new IntArrayList();
    for (int start = decided.nextSetBit(0); start >= 0; ) {
      int end = decided.nextClearBit(start);
      runs.addInt(start);
      runs.addInt(end);
      start = decided.nextSetBit(end);
    }
    return new Image(pageNumber, runs.toIntArray(), new TreeMap<>(details));
  }
}

package io.verdict.server.coordinator.format;

import static io.verdict.protocol.InvariantViolation.check;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Decision;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * One producer epoch on one shard. Pages with undecided sequences are on the heap. A full page
 * moves to the store and is remembered only as part of a range, so heap use follows the
 * transactions in flight, not the history.
 */
public final class ProducerEpoch {
  private final long producerId;
  private final int epoch;
  private final String principal;
  private final Long2ObjectHashMap<OutcomePage> partialPages = new Long2ObjectHashMap<>();
  private final RangeSet<Long> storedPages = TreeRangeSet.create();
  private final Long2ObjectHashMap<LogIndexBlock> partialBlocks = new Long2ObjectHashMap<>();
  private long lastActivityMillis;

  // The entries of the maps above that were written last. They save most lookups' cache misses.
  private @Nullable OutcomePage currentPage;
  private @Nullable LogIndexBlock currentBlock;

  /** What the producer last reported to this replica. It is neither replicated nor stored. */
  private @Nullable String clientId;

  /** The index of the entry that closed this epoch, or 0. */
  private long closeLogIndex;

  /**
   * The stored form of an epoch, in a snapshot or after it closed.
   *
   * @param storedPageRuns the inclusive start and the exclusive end of each run of stored pages
   */
  public record Image(
      long producerId,
      int epoch,
      String principal,
      long lastActivityMillis,
      long[] storedPageRuns,
      List<OutcomePage.Image> partialPages,
      List<LogIndexBlock.Image> partialBlocks,
      long closeLogIndex) {}

  public ProducerEpoch(long producerId, int epoch, String principal, long logTimeMillis) {
    this.producerId = producerId;
    this.epoch = epoch;
    this.principal = principal;
    this.lastActivityMillis = logTimeMillis;
  }

  public ProducerEpoch(Image image) {
    this(image.producerId(), image.epoch(), image.principal(), image.lastActivityMillis());
    long[] runs = image.storedPageRuns();
    for (int index = 0; index < runs.length; index += 2) {
      storedPages.add(Range.closedOpen(runs[index], runs[index + 1]));
    }
    for (OutcomePage.Image page : image.partialPages()) {
      partialPages.put(page.pageNumber(), new OutcomePage(page));
    }
    for (LogIndexBlock.Image block : image.partialBlocks()) {
      partialBlocks.put(block.blockNumber(), new LogIndexBlock(block));
    }
    closeLogIndex = image.closeLogIndex();
  }

  public @Nullable String getClientId() {
    return clientId;
  }

  public void setClientId(String clientId) {
    this.clientId = clientId;
  }

  public long getProducerId() {
    return producerId;
  }

  public int getEpoch() {
    return epoch;
  }

  public String getPrincipal() {
    return principal;
  }

  public long getLastActivityMillis() {
    return lastActivityMillis;
  }

  public void recordActivity(long logTimeMillis) {
    lastActivityMillis = logTimeMillis;
  }

  /** Returns null if {@code sequence} is undecided or {@link #isStored}. */
  public @Nullable Decision getHeapDecision(long sequence) {
    OutcomePage page = findPage(OutcomePage.getPageNumber(sequence));
    Decision decision = page == null ? null : page.getDecision(sequence);
    if (decision == null || !decision.isCommitted()) {
      return decision;
    }
    LogIndexBlock block = partialBlocks.get(LogIndexBlock.getBlockNumber(sequence));
    return block == null ? decision : new Decision.Commit(block.getLogIndex(sequence));
  }

  /** Returns the decision of the transactions that were undecided when this epoch closed. */
  public Decision getFencedDecision() {
    return new Decision.Abort(AbortReason.FENCED, closeLogIndex);
  }

  /** Returns the block that this index filled, which the caller must store, or else null. */
  public LogIndexBlock.@Nullable Image putLogIndex(long sequence, long logIndex) {
    long blockNumber = LogIndexBlock.getBlockNumber(sequence);
    LogIndexBlock block =
        currentBlock != null && currentBlock.blockNumber == blockNumber
            ? currentBlock
            : partialBlocks.get(blockNumber);
    if (block == null) {
      block = new LogIndexBlock(blockNumber);
      partialBlocks.put(blockNumber, block);
    }
    block.putLogIndex(sequence, logIndex);
    if (!block.isFull()) {
      currentBlock = block;
      return null;
    }
    currentBlock = null;
    partialBlocks.remove(blockNumber);
    return block.createImage();
  }

  /** Closes this epoch at {@code logIndex}. Returns the blocks that the caller must store. */
  public List<LogIndexBlock.Image> closeEpoch(long logIndex) {
    closeLogIndex = logIndex;
    List<LogIndexBlock.Image> blocks = createBlockImages();
    partialBlocks.clear();
    currentBlock = null;
    return blocks;
  }

  private List<LogIndexBlock.Image> createBlockImages() {
    return partialBlocks.values().stream()
        .map(LogIndexBlock::createImage)
        .sorted(Comparator.comparingLong(LogIndexBlock.Image::blockNumber))
        .toList();
  }

  /** Returns whether {@code sequence} is decided and its page is in the store. */
  public boolean isStored(long sequence) {
    long pageNumber = OutcomePage.getPageNumber(sequence);
    return findPage(pageNumber) == null && storedPages.contains(pageNumber);
  }

  /** Returns the page that this decision filled, which the caller must store, or else null. */
  public OutcomePage.@Nullable Image putDecision(long sequence, Decision decision) {
    long pageNumber = OutcomePage.getPageNumber(sequence);
    OutcomePage page = findPage(pageNumber);
    if (page == null) {
      check(
          !storedPages.contains(pageNumber),
          "Second decision: producerId=%d, sequence=%d",
          producerId,
          sequence);
      page = new OutcomePage(pageNumber);
      partialPages.put(pageNumber, page);
    }
    page.putDecision(sequence, decision);
    if (!page.isFull()) {
      currentPage = page;
      return null;
    }
    currentPage = null;
    partialPages.remove(pageNumber);
    storedPages.add(Range.closedOpen(pageNumber, pageNumber + 1));
    return page.createImage();
  }

  private @Nullable OutcomePage findPage(long pageNumber) {
    return currentPage != null && currentPage.pageNumber == pageNumber
        ? currentPage
        : partialPages.get(pageNumber);
  }

  /** Returns the highest decided sequence, or -1. */
  public long getLastSequence() {
    long lastSequence =
        storedPages.isEmpty() ? -1 : storedPages.span().upperEndpoint() * OutcomePage.SIZE - 1;
    for (OutcomePage page : partialPages.values()) {
      lastSequence = Math.max(lastSequence, page.getLastSequence());
    }
    return lastSequence;
  }

  public int getPartialPageCount() {
    return partialPages.size();
  }

  public long estimateOutcomeHeapBytes() {
    long byteCount =
        150L * storedPages.asRanges().size() + LogIndexBlock.HEAP_BYTES * partialBlocks.size();
    for (OutcomePage page : partialPages.values()) {
      byteCount += page.estimateHeapBytes();
    }
    return byteCount;
  }

  public Image createImage() {
    LongArrayList runs = new LongArrayList();
    for (Range<Long> range : storedPages.asRanges()) {
      runs.addLong(range.lowerEndpoint());
      runs.addLong(range.upperEndpoint());
    }
    List<OutcomePage.Image> pages = new ArrayList<>();
    for (OutcomePage page : partialPages.values()) {
      pages.add(page.createImage());
    }
    pages.sort(Comparator.comparingLong(OutcomePage.Image::pageNumber));
    return new Image(
        producerId,
        epoch,
        principal,
        lastActivityMillis,
        runs.toLongArray(),
        pages,
        createBlockImages(),
        closeLogIndex);
  }
}

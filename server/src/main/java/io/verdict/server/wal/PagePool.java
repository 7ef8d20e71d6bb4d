package io.verdict.server.wal;

import java.util.ArrayDeque;

/** One event loop's free pages. Reused pages stay in the old generation, and are never copied. */
final class PagePool {
  static final int PAGE_BYTES = 4096;

  private final ArrayDeque<byte[]> freePages = new ArrayDeque<>();
  private final long maxFreeCount;

  PagePool(long maxFreeBytes) {
    maxFreeCount = maxFreeBytes / PAGE_BYTES;
  }

  byte[] takePage() {
    return freePages.isEmpty() ? new byte[PAGE_BYTES] : freePages.removeLast();
  }

  /** Drops the free pages beyond {@code maxBytes}, which may be negative. */
  void trimPages(long maxBytes) {
    while (!freePages.isEmpty() && (long) freePages.size() * PAGE_BYTES > maxBytes) {
      freePages.removeLast();
    }
  }

  void releasePage(byte[] page) {
    if (freePages.size() < maxFreeCount) {
      freePages.addLast(page);
    }
  }
}

package io.verdict.testkit.simulator;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.TreeMap;

/** File contents in pages. Pages of zeros take no memory, so pre-written files are cheap. */
final class SparseBytes {
  private static final int PAGE_BYTES = 4096;
  private static final byte[] ZERO_PAGE = new byte[PAGE_BYTES];

  private final TreeMap<Long, Page> pages = new TreeMap<>();
  private long size;

  private static final class Page {
    final byte[] bytes;

    /** Whether another instance may have this page, so that a write must replace it by a copy. */
    boolean isShared;

    Page(byte[] bytes) {
      this.bytes = bytes;
    }
  }

  long getSize() {
    return size;
  }

  void write(long position, byte[] source, int sourceOffset, int length) {
    for (int writtenBytes = 0; writtenBytes < length; ) {
      long pageIndex = (position + writtenBytes) / PAGE_BYTES;
      int pageOffset = (int) ((position + writtenBytes) % PAGE_BYTES);
      int byteCount = Math.min(PAGE_BYTES - pageOffset, length - writtenBytes);
      int start = sourceOffset + writtenBytes;
      if (pages.containsKey(pageIndex)
          || !Arrays.equals(source, start, start + byteCount, ZERO_PAGE, 0, byteCount)) {
        System.arraycopy(source, start, getWritablePage(pageIndex), pageOffset, byteCount);
      }
      writtenBytes += byteCount;
      size = Math.max(size, position + writtenBytes);
    }
  }

  int read(long position, ByteBuffer target) {
    int length = (int) Math.max(0, Math.min(target.remaining(), size - position));
    for (int readBytes = 0; readBytes < length; ) {
      int pageOffset = (int) ((position + readBytes) % PAGE_BYTES);
      int byteCount = Math.min(PAGE_BYTES - pageOffset, length - readBytes);
      Page page = pages.get((position + readBytes) / PAGE_BYTES);
      target.put(page == null ? ZERO_PAGE : page.bytes, pageOffset, byteCount);
      readBytes += byteCount;
    }
    return length;
  }

  /** Truncates the contents, or extends them with zeros. */
  void setSize(long newSize) {
    pages.tailMap(newSize / PAGE_BYTES, false).clear();
    if (pages.containsKey(newSize / PAGE_BYTES)) {
      byte[] lastPage = getWritablePage(newSize / PAGE_BYTES);
      Arrays.fill(lastPage, (int) (newSize % PAGE_BYTES), PAGE_BYTES, (byte) 0);
    }
    size = newSize;
  }

  void invertByte(long position) {
    ByteBuffer value = ByteBuffer.allocate(1);
    if (read(position, value) == 1) {
      write(position, new byte[] {(byte) ~value.get(0)}, 0, 1);
    }
  }

  SparseBytes createCopy() {
    SparseBytes copy = new SparseBytes();
    pages.values().forEach(page -> page.isShared = true);
    copy.pages.putAll(pages);
    copy.size = size;
    return copy;
  }

  /** Replaces the pages that end within the range by those of {@code source}, if they are equal. */
  void shareEqualPages(SparseBytes source, long position, int length) {
    pages
        .subMap(position / PAGE_BYTES, (position + length) / PAGE_BYTES)
        .replaceAll(
            (pageIndex, page) -> {
              Page sourcePage = source.pages.get(pageIndex);
              if (sourcePage == null || !Arrays.equals(sourcePage.bytes, page.bytes)) {
                return page;
              }
              sourcePage.isShared = true;
              return sourcePage;
            });
  }

  private byte[] getWritablePage(long pageIndex) {
    Page page = pages.get(pageIndex);
    if (page == null || page.isShared) {
      page = new Page((page == null ? ZERO_PAGE : page.bytes).clone());
      pages.put(pageIndex, page);
    }
    return page.bytes;
  }
}

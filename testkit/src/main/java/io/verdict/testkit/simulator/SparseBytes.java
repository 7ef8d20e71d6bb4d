package io.verdict.testkit.simulator;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.TreeMap;

/** File contents in pages. Pages of zeros take no memory, so pre-written files are cheap. */
final class SparseBytes {
  private static final int PAGE_BYTES = 4096;
  private static final byte[] ZERO_PAGE = new byte[PAGE_BYTES];

  private final TreeMap<Long, byte[]> pages = new TreeMap<>();
  private long size;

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
        byte[] page = pages.computeIfAbsent(pageIndex, unused -> new byte[PAGE_BYTES]);
        System.arraycopy(source, start, page, pageOffset, byteCount);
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
      target.put(
          pages.getOrDefault((position + readBytes) / PAGE_BYTES, ZERO_PAGE),
          pageOffset,
          byteCount);
      readBytes += byteCount;
    }
    return length;
  }

  /** Truncates the contents, or extends them with zeros. */
  void setSize(long newSize) {
    pages.tailMap(newSize / PAGE_BYTES, false).clear();
    byte[] lastPage = pages.get(newSize / PAGE_BYTES);
    if (lastPage != null) {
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
    pages.forEach((pageIndex, page) -> copy.pages.put(pageIndex, page.clone()));
    copy.size = size;
    return copy;
  }
}

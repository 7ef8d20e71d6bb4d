package io.verdict.testkit.history;

/** The encoding of one type in blocks. */
interface RowCodec<T> {
  void encodeRow(T row, BlockEncoder encoder);

  T decodeRow(BlockDecoder decoder);
}

package io.verdict.server.identity;

import io.verdict.protocol.codec.Codec;
import java.util.List;

/** The directories that are known to have existed when this one joined its cluster. */
record EarlierDirectories(List<Long> directoryIds) {
  static final RecordFile<EarlierDirectories> FILE =
      new RecordFile<>("earlier-directories", Codec.of(EarlierDirectories.class));
}

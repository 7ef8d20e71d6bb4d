package io.verdict.server.identity;

import io.verdict.protocol.codec.Codec;
import io.verdict.protocol.message.LossMessage.Generation;
import io.verdict.runtime.Disk;
import java.io.IOException;
import java.util.Objects;

/** The generation of a data directory's logs. The initial generation has no file. */
public final class GenerationFile {
  public static final RecordFile<Generation> FILE =
      new RecordFile<>("generation", Codec.of(Generation.class));

  private GenerationFile() {}

  public static Generation readGeneration(Disk disk) throws IOException {
    return Objects.requireNonNullElse(FILE.readOptionalRecord(disk), Generation.INITIAL);
  }

  static void writeGeneration(Disk disk, Generation generation) throws IOException {
    if (!generation.equals(Generation.INITIAL)) {
      FILE.writeRecord(disk, generation);
    } else if (disk.exists(FILE.path())) {
      FILE.deleteRecord(disk);
    }
  }
}

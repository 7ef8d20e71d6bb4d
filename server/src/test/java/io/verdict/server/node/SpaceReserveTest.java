package io.verdict.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.runtime.FileDisk;
import io.verdict.server.coordinator.store.RocksDbLibrary;
import io.verdict.server.coordinator.store.SmallFileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpaceReserveTest {
  /** Renews the reserve in its working directory, or makes the writes of a controller's start. */
  public static final class ControllerProcess {
    private ControllerProcess() {}

    public static void main(String[] arguments) throws IOException {
      try (FileDisk disk = FileDisk.open(Path.of("data"))) {
        if (arguments[0].equals("renew")) {
          SpaceReserve.renewIfPossible(disk, true);
        } else {
          SpaceReserve.releaseIfNeeded(disk, true);
          RocksDbLibrary.loadLibrary(disk.getRoot());
          Files.write(disk.getRoot().resolve("identity.tmp"), new byte[2 << 20]);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void controllerStartsOnAFullDiskThatHoldsTheTemporaryDirectory(
      boolean lacksInodes, @TempDir Path directory) throws Exception {
    try (SmallFileSystem fileSystem = new SmallFileSystem(directory)) {
      fileSystem.runMainClass(ControllerProcess.class, "renew");
      if (lacksInodes) {
        fileSystem.exhaustInodes();
      } else {
        fileSystem.limitUsableBytes(0);
      }

      fileSystem.runMainClass(ControllerProcess.class, "start");

      assertThat(fileSystem.getRoot().resolve("data/identity.tmp")).exists();
    }
  }
}

package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.verdict.server.backup.archive.DirectoryStore;
import io.verdict.server.backup.archive.ObjectStore;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.UserPrincipal;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

class DirectoryStoreTest {
  @Test
  @EnabledIfSystemProperty(named = "user.name", matches = "root")
  void givesTheObjectsOfRootToTheOwnerOfTheChains(@TempDir Path root) throws IOException {
    UserPrincipal owner =
        root.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("65534");
    Files.setOwner(Files.createDirectory(root.resolve("chains")), owner);

    new DirectoryStore(root).putIfAbsent("standbys/west/probe", new byte[0]);
    new DirectoryStore(root).putIfAbsent("promotion", new byte[0]);

    for (String name : List.of("standbys", "standbys/west", "standbys/west/probe", "promotion")) {
      assertThat(Files.getOwner(root.resolve(name))).as(name).isEqualTo(owner);
    }
    assertThat(Files.getOwner(root)).isNotEqualTo(owner);
  }

  /** Opening a named pipe without a writer blocks like a mount whose server is down. */
  @Test
  @Timeout(value = 60, threadMode = ThreadMode.SEPARATE_THREAD)
  void failsACallThatBlocks(@TempDir Path root) throws Exception {
    Path pipe = root.resolve("promotion");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    ObjectStore store = new TimeLimitedStore(new DirectoryStore(root), Duration.ofSeconds(1));

    assertThatIOException()
        .isThrownBy(() -> store.getObject("promotion"))
        .withMessageContaining("has not answered for 1000 ms");

    FileChannel.open(pipe, StandardOpenOption.READ, StandardOpenOption.WRITE).close();
  }
}

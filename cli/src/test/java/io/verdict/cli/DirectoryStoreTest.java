package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.server.backup.archive.DirectoryStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.List;
import org.junit.jupiter.api.Test;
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
}

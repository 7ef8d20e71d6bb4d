package io.verdict.server.coordinator.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A tmpfs in a private mount namespace. Without user namespaces the test is skipped. */
public final class SmallFileSystem implements AutoCloseable {
  private final Process process;
  private final Path root;
  private final List<Path> fillerFiles = new ArrayList<>();

  public SmallFileSystem(Path mountPoint) throws IOException {
    String script =
        "exec unshare -Urm sh -c 'mount -t tmpfs -o size=80m,nr_inodes=300 tmpfs \"$0\""
            + " && cd \"$0\" && echo && read line' \"$0\"";
    process = new ProcessBuilder("sh", "-c", script, mountPoint.toString()).start();
    assumeTrue(process.getInputStream().read() == '\n', "Cannot mount a tmpfs");
    root = Path.of("/proc/" + process.pid() + "/cwd");
  }

  public Path getRoot() {
    return root;
  }

  public void limitUsableBytes(int usableBytes) throws IOException {
    Files.write(addFillerPath(), new byte[(int) root.toFile().getUsableSpace() - usableBytes]);
  }

  public void exhaustInodes() {
    assertThatThrownBy(
            () -> {
              while (true) {
                Files.createFile(addFillerPath());
              }
            })
        .hasMessageContaining("No space left");
  }

  public void freeSpace() throws IOException {
    for (Path file : fillerFiles) {
      Files.deleteIfExists(file);
    }
  }

  /** Runs a JVM in the namespace, with the root as its working and temporary directory. */
  public void runMainClass(Class<?> mainClass, String argument)
      throws IOException, InterruptedException {
    Process child =
        new ProcessBuilder(
                "nsenter",
                "--target=" + process.pid(),
                "--user",
                "--mount",
                "--wd",
                "--preserve-credentials",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djava.io.tmpdir=.",
                "-cp",
                System.getProperty("java.class.path"),
                mainClass.getName(),
                argument)
            .redirectErrorStream(true)
            .start();
    String output = new String(child.getInputStream().readAllBytes(), UTF_8);
    assertThat(child.waitFor()).as("%s", output).isZero();
  }

  private Path addFillerPath() {
    Path file = root.resolve("filler-" + fillerFiles.size());
    fillerFiles.add(file);
    return file;
  }

  @Override
  public void close() {
    process.destroy();
  }
}

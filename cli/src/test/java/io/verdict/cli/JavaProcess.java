package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A JVM whose class path is a library of .ci/install-kafka-clients and a test's directory. */
record JavaProcess(Process process, Path logFile) implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  static JavaProcess startProcess(Path directory, String library, List<String> arguments)
      throws IOException {
    return startJvm(directory, library, getClassPath(directory, library), arguments);
  }

  /** Runs {@code mainClass} with the class path of the tests instead. */
  static JavaProcess startTestClass(Path directory, Class<?> mainClass, String... arguments)
      throws IOException {
    return startJvm(
        directory,
        mainClass.getSimpleName(),
        System.getProperty("java.class.path"),
        Stream.concat(Stream.of(mainClass.getName()), Stream.of(arguments)).toList());
  }

  private static JavaProcess startJvm(
      Path directory, String logName, String classPath, List<String> arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "-Xmx1g",
                "-XX:TieredStopAtLevel=1",
                "-Djava.io.tmpdir=" + directory,
                "-cp",
                classPath));
    command.addAll(arguments);
    Path logFile = Files.createTempFile(directory, logName, ".log");
    return new JavaProcess(
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start(),
        logFile);
  }

  /** Flink cannot load a class that the JVM has launched from its source. */
  static void compileResource(Path directory, String library, String className)
      throws IOException, InterruptedException {
    String source = "src/test/resources/" + className + ".java";
    List<String> arguments =
        List.of("com.sun.tools.javac.Main", "-proc:none", "-d", directory.toString(), source);
    try (JavaProcess compiler = startProcess(directory, library, arguments)) {
      compiler.waitForSuccess();
    }
  }

  private static String getClassPath(Path directory, String library) {
    return System.getenv(ExternalClientsIT.DIRECTORY_VARIABLE) + "/" + library + "/*:" + directory;
  }

  void waitForOutput(String text) {
    await().atMost(TIMEOUT).until(() -> !process.isAlive() || readOutput().contains(text));
    assertThat(logFile).content().contains(text);
  }

  void waitForSuccess() throws IOException, InterruptedException {
    boolean hasExited = process.waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    assertThat(hasExited && process.exitValue() == 0)
        .as("exit code 0 after the output: %s", readOutput())
        .isTrue();
  }

  void sendSignal(String name) throws IOException, InterruptedException {
    String pid = String.valueOf(process.pid());
    assertThat(new ProcessBuilder("kill", "-" + name, pid).start().waitFor()).isZero();
  }

  String readOutput() throws IOException {
    return Files.readString(logFile);
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}

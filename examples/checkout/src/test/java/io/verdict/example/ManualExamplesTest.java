package io.verdict.example;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each Java block of the manual is a source file that compiles with the published libraries. */
class ManualExamplesTest {
  private static final Path REPOSITORY = Path.of("../..");
  private static final Pattern JAVA_BLOCK = Pattern.compile("(?s)```java\\R(.*?)```");

  @Test
  void compilesEveryJavaBlock(@TempDir Path outputDirectory) throws IOException {
    List<String> sourceFiles = new ArrayList<>();
    for (Path page : listPages()) {
      Matcher block = JAVA_BLOCK.matcher(Files.readString(page));
      for (int blockNumber = 1; block.find(); blockNumber++) {
        Path sourceFile = outputDirectory.resolve(page.getFileName() + "-" + blockNumber + ".java");
        sourceFiles.add(Files.writeString(sourceFile, block.group(1)).toString());
      }
    }
    assertThat(sourceFiles).isNotEmpty();
    List<String> arguments =
        new ArrayList<>(List.of("--release", "17", "-proc:none", "-d", outputDirectory.toString()));
    arguments.addAll(List.of("-classpath", System.getProperty("java.class.path")));
    arguments.addAll(sourceFiles);
    ByteArrayOutputStream output = new ByteArrayOutputStream();

    int exitCode =
        ToolProvider.getSystemJavaCompiler()
            .run(null, output, output, arguments.toArray(String[]::new));

    assertThat(exitCode).as("javac's output: %s", output.toString(StandardCharsets.UTF_8)).isZero();
  }

  private static List<Path> listPages() throws IOException {
    List<Path> pages = new ArrayList<>(List.of(REPOSITORY.resolve("README.md")));
    try (DirectoryStream<Path> docs =
        Files.newDirectoryStream(REPOSITORY.resolve("docs"), "*.md")) {
      docs.forEach(pages::add);
    }
    return pages;
  }
}

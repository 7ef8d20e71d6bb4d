package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares every stored and transmitted type with {@code formats.txt}. {@code -Dregenerate} adds
 * new types, tags, tagged fields and constants to that file, and accepts no other change.
 */
class FormatCompatibilityTest {
  private static final Path LISTING = Path.of("src/test/resources/formats.txt");
  private static final String SEPARATOR = " = ";

  @Test
  void listedFormatsAreUnchanged() throws IOException, IllegalAccessException {
    List<String> lines =
        CodecFinder.findCodecs().entrySet().stream()
            .flatMap(
                codec ->
                    codec
                        .getValue()
                        .describeSchema()
                        .lines()
                        .map(line -> codec.getKey() + ": " + line))
            .toList();
    Map<String, String> current = parseDefinitions(lines);
    if (Files.exists(LISTING)) {
      parseDefinitions(Files.readAllLines(LISTING))
          .forEach(
              (name, listed) ->
                  assertThat(current.getOrDefault(name, "removed()"))
                      .as("%s; append a @TaggedField, or add a record with a new @Tag", name)
                      .matches(actual -> isCompatible(listed, actual), listed));
    }
    if (Boolean.getBoolean("regenerate")) {
      Files.write(LISTING, lines);
    }
    assertThat(LISTING).as("Run this test with -Dregenerate").hasContent(String.join("\n", lines));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          record(int a)   | record(int a)         | true
          record(int a)   | record(int a, int b)  | false
          record(int a)   | record(int a, @1 int b) | true
          record()        | record(@1 int b)      | true
          record(@1 int a) | record(@2 int a)     | false
          record(@1 int a) | record()             | false
          enum(A, B)      | enum(A, B, C)         | true
          enum(A, B)      | enum(A, C, B)         | false
          enum(A, B)      | enum(A, BC)           | false
          union{0=A, 5=B} | union{0=A, 1=C, 5=B}  | true
          union{0=A, 5=B} | union{0=A, 6=B}       | false
          """)
  void acceptsOnlyAdditions(String listed, String actual, boolean expected) {
    assertThat(isCompatible(listed, actual)).isEqualTo(expected);
  }

  private static boolean isCompatible(String listed, String actual) {
    if (listed.startsWith("union") && actual.startsWith("union")) {
      return splitMembers(actual).containsAll(splitMembers(listed));
    }
    if (listed.startsWith("record")) {
      return actual.equals(listed)
          || actual.startsWith(listed.replace(")", listed.equals("record()") ? "@" : ", @"));
    }
    return actual.equals(listed)
        || (listed.startsWith("enum") && actual.startsWith(listed.replace(")", ", ")));
  }

  private static List<String> splitMembers(String union) {
    return Splitter.on(", ").splitToList(union.substring("union{".length(), union.length() - 1));
  }

  private static Map<String, String> parseDefinitions(List<String> lines) {
    Map<String, String> definitions = new TreeMap<>();
    for (String line : lines) {
      int index = line.indexOf(SEPARATOR);
      definitions.put(line.substring(0, index), line.substring(index + SEPARATOR.length()));
    }
    return definitions;
  }
}

package io.verdict.cli;

import io.verdict.protocol.PastedText;
import io.verdict.protocol.transaction.Limits;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * A UTF-8 file with one idempotency key on each line. Any text is a valid key, and an import is
 * permanent, so unless {@code isExact}, a line that an export may have added to is an error.
 */
record KeyFile(Path path, boolean isExact) {
  private static final Pattern TABLE_SYNTAX =
      Pattern.compile("[,;|\"\\p{Z}\\p{Cc}]|^[\\[(<]|[\\])>]$|^[-+={}]+$");
  private static final Pattern SCIENTIFIC_NOTATION = Pattern.compile("\\d(\\.\\d+)?[Ee]\\+\\d+");
  private static final Pattern COLUMN_NAME = Pattern.compile("(?i)\\D*(ids?|keys?|number)");
  private static final Pattern DIGIT = Pattern.compile("\\d");

  /**
   * Passes each key to {@code action}, which may precede an error about an earlier line.
   *
   * @throws IllegalArgumentException that names the line of an invalid or doubtful key
   */
  void readKeys(Consumer<String> action) throws IOException {
    long lineNumber = 0;
    long firstLineNumber = 0;
    String firstKey = "";
    long keyCount = 0;
    long numberedKeyCount = 0;
    try (BufferedReader reader = Files.newBufferedReader(path)) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        String key = ++lineNumber == 1 ? line.replaceFirst("^\uFEFF", "") : line;
        if (key.isEmpty()) {
          continue;
        }
        Limits.checkKey("The key on line " + lineNumber, key);
        if (!isExact) {
          checkSingleValue(lineNumber, key);
        }
        if (keyCount++ == 0) {
          firstLineNumber = lineNumber;
          firstKey = key;
        }
        numberedKeyCount += DIGIT.matcher(key).find() ? 1 : 0;
        action.accept(key);
      }
    } catch (CharacterCodingException notText) {
      throw new IllegalArgumentException(path + " is not UTF-8", notText);
    }
    boolean isOnlyFirstKeyUnnumbered =
        keyCount > 1 && numberedKeyCount == keyCount - 1 && !DIGIT.matcher(firstKey).find();
    if (!isExact && (isOnlyFirstKeyUnnumbered || COLUMN_NAME.matcher(firstKey).matches())) {
      throw createError(firstLineNumber, firstKey, "looks like a header");
    }
  }

  private static void checkSingleValue(long lineNumber, String key) {
    String strippedKey = PastedText.stripDelimiters(key);
    if (!strippedKey.equals(key)) {
      throw createError(
          lineNumber, key, "is another key than " + PastedText.formatVisibly(strippedKey));
    }
    if (TABLE_SYNTAX.matcher(key).find()) {
      throw createError(lineNumber, key, "looks like several columns, a list or a table's border");
    }
    if (SCIENTIFIC_NOTATION.matcher(key).matches()) {
      throw createError(lineNumber, key, "looks like a number that a spreadsheet has rounded");
    }
  }

  private static IllegalArgumentException createError(long lineNumber, String key, String defect) {
    return new IllegalArgumentException(
        "Line %d has the key %s, which %s; correct it, or add --exact"
            .formatted(lineNumber, PastedText.formatVisibly(key), defect));
  }
}

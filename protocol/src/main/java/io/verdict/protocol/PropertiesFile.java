package io.verdict.protocol;

import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads configuration files in the Java properties format. */
public final class PropertiesFile {
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private static final Pattern QUOTES_OR_COMMENT =
      Pattern.compile(
          "^[\"'`„‚\\p{Pi}\\p{Pf}]|[\\p{Pi}\\p{Pf}]$|\\s(#|!|//|--\\s|/\\*|<!--)|(#|!|//)\\s");
  private static final Pattern SEMICOLON_COMMENT = Pattern.compile("\\s;|;\\s");
  private static final Pattern PRINCIPAL_LIST_KEY = Pattern.compile("\\.(users|principals)$");
  private static final Pattern VARIABLE = Pattern.compile("\\$\\{[A-Za-z_][^}]*}");
  private static final Pattern SECRET_KEY = Pattern.compile("password|secret|jaas");

  private PropertiesFile() {}

  /**
   * Returns the entries of a UTF-8 file in order, with lower-case keys and stripped values.
   *
   * @throws IllegalArgumentException if the file is not UTF-8, gives one key two values, or has a
   *     quoted value, a variable or a comment after a value
   */
  public static Map<String, String> readEntries(Path file) throws IOException {
    String text;
    try {
      text = Files.readString(file);
    } catch (CharacterCodingException exception) {
      throw new IllegalArgumentException(file + " is not encoded in UTF-8", exception);
    }
    Map<String, String> entries = new LinkedHashMap<>();
    Properties collector =
        new Properties() {
          @Override
          public synchronized @Nullable Object put(Object key, Object value) {
            String name = key.toString().toLowerCase(Locale.ROOT);
            String strippedValue = value.toString().strip();
            checkUnambiguous(file, name, strippedValue);
            String previousValue = entries.put(name, strippedValue);
            if (previousValue != null && !previousValue.equals(strippedValue)) {
              throw new IllegalArgumentException(file + " gives '" + name + "' two values");
            }
            return null;
          }
        };
    collector.load(new StringReader(text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text));
    return entries;
  }

  /** The format keeps both in the value, which would silently name another directory or rack. */
  private static void checkUnambiguous(Path file, String name, String value) {
    if (SECRET_KEY.matcher(name).find()) {
      return;
    }
    // A mapping rule may refer to a named group of its regular expression.
    if (VARIABLE.matcher(value).find() && !name.endsWith(".rules")) {
      throw new IllegalArgumentException(
          "%s has a variable in the value of '%s'; the format does not expand variables"
              .formatted(file, name));
    }
    if (QUOTES_OR_COMMENT.matcher(value).find()
        || (SEMICOLON_COMMENT.matcher(value).find() && !PRINCIPAL_LIST_KEY.matcher(name).find())) {
      throw new IllegalArgumentException(
          "%s has quotes around or a comment after the value of '%s'; the format supports neither%s"
              .formatted(
                  file,
                  name,
                  name.endsWith(".dir")
                      ? ". If the directory [%s] exists, it holds the data, so rename it too"
                          .formatted(value)
                      : ""));
    }
  }
}

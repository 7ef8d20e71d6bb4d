package io.verdict.protocol;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Recognizes what copying from a chat, a log or a document adds to a key or a handle. Any text is a
 * valid key, so an answer for such text would be about another key than the intended one.
 */
public final class PastedText {
  private static final Pattern INVISIBLE = Pattern.compile("\\p{Cf}");
  private static final Pattern DELIMITER =
      Pattern.compile("[\\p{Z}\\p{Cc}\\p{Pi}\\p{Pf}\"'`„‚,;.]");
  private static final Pattern HANDLE_PREFIX = Pattern.compile("(?i)(txn|key)[0-9]-[\\w-]{20}");
  private static final int FRAGMENT_LENGTH = 10;

  private PastedText() {}

  /** Removes invisible characters, and surrounding whitespace, quotes and punctuation. */
  public static String stripDelimiters(String text) {
    String visible = INVISIBLE.matcher(text).replaceAll("");
    int startIndex = 0;
    int endIndex = visible.length();
    while (startIndex < endIndex && isDelimiter(visible.charAt(startIndex))) {
      startIndex++;
    }
    while (startIndex < endIndex && isDelimiter(visible.charAt(endIndex - 1))) {
      endIndex--;
    }
    return visible.substring(startIndex, endIndex);
  }

  /**
   * Returns whether {@code text} has a handle's prefix, or either half of the encoded {@code
   * clusterId} that follows it. One damaged part therefore does not turn a handle into a key.
   */
  public static boolean resemblesHandle(String text, UUID clusterId) {
    byte[] idBytes = new byte[2 * Long.BYTES];
    ByteBuffer.wrap(idBytes)
        .putLong(clusterId.getMostSignificantBits())
        .putLong(clusterId.getLeastSignificantBits());
    String encodedId = Base64.getUrlEncoder().encodeToString(idBytes).toLowerCase(Locale.ROOT);
    String foldedText = text.toLowerCase(Locale.ROOT);
    return HANDLE_PREFIX.matcher(text).lookingAt()
        || foldedText.contains(encodedId.substring(0, FRAGMENT_LENGTH))
        || foldedText.contains(encodedId.substring(FRAGMENT_LENGTH, 2 * FRAGMENT_LENGTH));
  }

  /** Returns {@code text} in brackets, with its invisible characters as code points. */
  public static String formatVisibly(String text) {
    return text.codePoints()
        .mapToObj(Character::toString)
        .map(
            character ->
                character.matches("[\\p{Z}\\p{C}&&[^ ]]")
                    ? "<U+%04X>".formatted(character.codePointAt(0))
                    : character)
        .collect(Collectors.joining("", "[", "]"));
  }

  private static boolean isDelimiter(char character) {
    return DELIMITER.matcher(String.valueOf(character)).matches();
  }
}

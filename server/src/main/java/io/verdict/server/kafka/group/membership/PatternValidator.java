package io.verdict.server.kafka.group.membership;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the subscription patterns that RE2/J must not compile. It expands nested counted
 * repetitions without a limit, and its matcher recurses once per instruction.
 */
final class PatternValidator {
  /** Fits a thread's stack, and admits any pattern of 1,024 characters that has no counts. */
  static final int MAX_PROGRAM_SIZE = 2_500;

  private static final String CHARACTER = "(?>\\\\x\\{[^}]*}|\\\\x..|\\\\[0-7]{1,3}|\\\\.|.)";
  private static final String NAMED_CLASS = "(?>\\\\[pP](?:\\{[^}]*}|.)|\\\\[dDsSwW])";
  private static final String CLASS_ITEM =
      "(?>\\[:\\^?\\w+:]|%s|%s(?:-(?!])%<s)?)".formatted(NAMED_CLASS, CHARACTER);

  /** A count with a leading zero is literal text, and a longer one is a syntax error. */
  private static final String COUNT = "(?:0|[1-9]\\d{0,3})";

  /** Splits a valid pattern as RE2/J does. An invalid one fails there before it is expanded. */
  private static final Pattern TOKEN =
      Pattern.compile(
          String.join(
              "|",
              "(?<empty>\\(\\?[imsU-]*\\)|\\\\Q\\\\E)",
              "\\\\Q(?<quoted>.*?)(?:\\\\E|\\z)",
              "(?<open>\\((?:\\?[imsU-]*:|\\?P?<\\w+>)?)",
              "(?<close>\\))",
              "(?<operator>[*+?|])",
              "\\{(?<min>%s)(?:,(?<max>%<s)?)?}".formatted(COUNT),
              "\\[\\^?+%s(?:(?!])%<s)*+]".formatted(CLASS_ITEM),
              NAMED_CLASS,
              CHARACTER),
          Pattern.DOTALL);

  private static final Pattern IGNORE_CASE_FLAG = Pattern.compile("\\(\\?[msU]*i");
  private static final Pattern NON_ASCII_CHARACTER = Pattern.compile("\\P{ASCII}|\\\\x\\{");

  private PatternValidator() {}

  /** Returns why {@code pattern} is refused, or null. */
  static @Nullable String findDefect(String pattern) {
    // RE2/J's case folding does not terminate for U+1C80 to U+1C88. Topic names are ASCII.
    if (IGNORE_CASE_FLAG.matcher(pattern).find() && NON_ASCII_CHARACTER.matcher(pattern).find()) {
      return "subscribedTopicRegex must not combine (?i) with \\x{...} or a non-ASCII character";
    }
    return estimateProgramSize(pattern) <= MAX_PROGRAM_SIZE
        ? null
        : "subscribedTopicRegex exceeds %d instructions after its repetitions are expanded"
            .formatted(MAX_PROGRAM_SIZE);
  }

  /** Returns an upper bound on the instruction count, or any value above the limit. */
  static long estimateProgramSize(String pattern) {
    Deque<Long> sizesBeforeGroups = new ArrayDeque<>();
    long size = 4;
    long sizeBeforeOperand = size;
    Matcher token = TOKEN.matcher(pattern);
    while (size <= MAX_PROGRAM_SIZE && token.find()) {
      if (token.group("open") != null) {
        sizesBeforeGroups.push(size);
      } else if (token.group("close") != null) {
        sizeBeforeOperand = sizesBeforeGroups.isEmpty() ? 0 : sizesBeforeGroups.pop();
        size += 3;
      } else if (token.group("operator") != null) {
        size += 2;
      } else if (token.group("min") != null) {
        long minCount = Long.parseLong(token.group("min"));
        long maxCount = token.group("max") == null ? minCount : Long.parseLong(token.group("max"));
        long addedCopyCount = Math.max(0, maxCount - 1);
        size += addedCopyCount * (size - sizeBeforeOperand) + Math.max(2, maxCount - minCount);
      } else if (token.group("empty") == null) {
        size += token.group("quoted") == null ? 1 : token.group("quoted").length();
        sizeBeforeOperand = size - 1;
      }
    }
    return size;
  }
}

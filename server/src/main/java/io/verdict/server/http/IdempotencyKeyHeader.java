package io.verdict.server.http;

import io.netty.handler.codec.http.HttpHeaders;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.transaction.Limits;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Selects a commit's key from the {@code Idempotency-Key} header and the body. An intermediary may
 * add, repeat or remove the header, so none of these errors marks the request as malformed.
 */
final class IdempotencyKeyHeader {
  private static final String NAME = "Idempotency-Key";

  /** A string of RFC 8941. */
  private static final Pattern QUOTED_KEY =
      Pattern.compile("\"((?:[ -~&&[^\"\\\\]]|\\\\[\"\\\\])*+)\"");

  /** It excludes the separators, so that two merged fields are not taken for a third key. */
  private static final Pattern UNQUOTED_KEY = Pattern.compile("[!-~&&[^\",;\\\\]]+");

  private IdempotencyKeyHeader() {}

  static String selectKey(HttpHeaders headers, @Nullable String bodyKey) {
    List<String> headerKeys =
        headers.getAll(NAME).stream().map(IdempotencyKeyHeader::parseKey).toList();
    if (bodyKey == null && headerKeys.isEmpty()) {
      throw createError("The field 'key' or the header " + NAME + " is required");
    }
    String key = bodyKey == null ? headerKeys.get(0) : bodyKey;
    if (!headerKeys.stream().allMatch(key::equals)) {
      throw createError("The field 'key' and every " + NAME + " header must name the same key");
    }
    return key;
  }

  private static String parseKey(String value) {
    Matcher quoted = QUOTED_KEY.matcher(value);
    if (!quoted.matches() && !UNQUOTED_KEY.matcher(value).matches()) {
      throw createError(
          NAME + " must be printable ASCII, in double quotes if it has a space or one of \",;\\");
    }
    String key = quoted.matches() ? quoted.group(1).replaceAll("\\\\(.)", "$1") : value;
    try {
      Limits.checkKey(NAME, key);
    } catch (IllegalArgumentException defect) {
      throw HttpError.fromFailure(defect);
    }
    return key;
  }

  private static HttpError createError(String message) {
    return HttpError.fromErrorCode(ErrorCode.INVALID_REQUEST, message);
  }
}

package io.verdict.server.http;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Interprets the method and the target of a request. */
final class RequestTargets {
  static final String COMMIT_PATH = "/v1/commit";
  static final String RESOLVE_PATH = "/v1/resolve";

  private static final Pattern ABSOLUTE_FORM = Pattern.compile("(?is)https?://([^/?#]*)/?(.*)");

  private RequestTargets() {}

  /** Rewrites an absolute target as a path and a Host header, as RFC 9112 section 3.2.2 says. */
  static void convertToOriginForm(HttpRequest request) {
    Matcher absolute = ABSOLUTE_FORM.matcher(request.uri());
    if (absolute.matches()) {
      request.headers().set("Host", absolute.group(1));
      request.setUri("/" + absolute.group(2));
    }
  }

  static String getPath(String uri) {
    return new QueryStringDecoder(uri).rawPath();
  }

  static List<String> getAllowedMethods(String path) {
    return path.equals(COMMIT_PATH) || path.equals(RESOLVE_PATH)
        ? List.of("POST")
        : List.of("GET", "HEAD");
  }

  /**
   * Returns whether the request may be a commit's copy. That includes a POST to an unknown path,
   * which an intermediary may have rewritten.
   */
  static boolean mayBeCommit(HttpRequest request) {
    return request.method().equals(HttpMethod.POST) && !getPath(request.uri()).equals(RESOLVE_PATH);
  }
}

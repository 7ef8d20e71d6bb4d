package io.verdict.server.backup.archive;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Names a manifest. Chains, and the manifests of each chain, are numbered from 1 without gaps. */
public record PointId(int chain, long number) {
  private static final Pattern PATTERN = Pattern.compile("([1-9]\\d{0,5})-([1-9]\\d{0,11})");

  public static PointId parseId(String text) {
    Matcher matcher = PATTERN.matcher(text.strip());
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "'%s' is not the id of a restore point, such as 1-42".formatted(text));
    }
    return new PointId(Integer.parseInt(matcher.group(1)), Long.parseLong(matcher.group(2)));
  }

  public PointId withNumber(long otherNumber) {
    return new PointId(chain, otherNumber);
  }

  @Override
  public String toString() {
    return chain + "-" + number;
  }
}

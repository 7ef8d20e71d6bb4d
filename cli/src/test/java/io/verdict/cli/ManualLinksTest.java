package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class ManualLinksTest {
  private static final Pattern CODE_BLOCK = Pattern.compile("(?s)```.*?```");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.+)$");

  /** Captures the path and the anchor of a link that has no URL scheme. */
  private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([^):# ]*)(?:#([^)]+))?\\)");

  @Test
  void findsTheFileAndHeadingOfEveryRelativeLink() throws IOException {
    List<String> brokenLinks = new ArrayList<>();
    for (Path page : listPages()) {
      Matcher link = RELATIVE_LINK.matcher(readProse(page));
      while (link.find()) {
        Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
        String anchor = link.group(2);
        if (!Files.exists(target) || (anchor != null && !listAnchors(target).contains(anchor))) {
          brokenLinks.add(page + ": " + link.group());
        }
      }
    }

    assertThat(brokenLinks).isEmpty();
  }

  private static List<Path> listPages() throws IOException {
    List<Path> pages = new ArrayList<>();
    for (String directory : List.of("..", "../docs", "../examples/checkout")) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(Path.of(directory), "*.md")) {
        files.forEach(pages::add);
      }
    }
    return pages;
  }

  /** Derives the anchors from the headings, as GitHub does. */
  private static List<String> listAnchors(Path page) throws IOException {
    return HEADING
        .matcher(readProse(page))
        .results()
        .map(heading -> heading.group(1).toLowerCase(Locale.ROOT))
        .map(heading -> heading.replaceAll("[^\\w -]", "").replace(' ', '-'))
        .toList();
  }

  private static String readProse(Path page) throws IOException {
    return CODE_BLOCK.matcher(Files.readString(page)).replaceAll("");
  }
}

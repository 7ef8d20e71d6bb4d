package io.verdict.runtime;

import io.verdict.protocol.PastedText;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Keeps a node from starting empty in a directory that a shell or a template failed to name. */
public final class DirectoryNames {
  private static final Pattern UNEXPANDED =
      Pattern.compile("^~|[#;!$\"`<>{}„\\p{Pi}\\p{Pf}\\p{C}]|%\\w+%|^['\\p{Z}]|[',\\p{Z}]$");

  private DirectoryNames() {}

  /**
   * Checks the names of {@code directory} and of its parents that do not exist yet.
   *
   * @throws IllegalArgumentException if one of the new names has quotes, variable syntax or a
   *     comment character
   */
  public static void checkNewNames(Path directory) {
    for (Path absent = directory;
        absent != null && Files.notExists(absent);
        absent = absent.getParent()) {
      String name = String.valueOf(absent.getFileName());
      if (UNEXPANDED.matcher(name).find()) {
        throw new IllegalArgumentException(
            ("The data directory %s does not exist, and the name %s has quotes, a variable or a"
                    + " stray character. Correct it, or create the directory first")
                .formatted(directory, PastedText.formatVisibly(name)));
      }
    }
  }
}

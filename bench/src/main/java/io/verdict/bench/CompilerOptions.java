package io.verdict.bench;

import java.util.ArrayList;
import java.util.List;

/**
 * The JIT compiler's options for local nodes and load processes, which are those of a server in
 * bin/verdict. A fault takes new branches in all of these JVMs at once, and that must neither
 * discard compiled code nor let their compilers displace the event loops. See
 * journal/experiments/jit-compilation.md.
 */
public final class CompilerOptions {
  private CompilerOptions() {}

  public static List<String> listOptions() {
    List<String> options =
        new ArrayList<>(
            List.of(
                "-XX:PerMethodTrapLimit=0",
                "-XX:PerBytecodeTrapLimit=0",
                "-XX:-UseTypeSpeculation",
                "-XX:FreqInlineSize=150",
                "-XX:InlineSmallCode=1000",
                "-XX:LoopOptsCount=5",
                "-XX:LoopUnrollLimit=0"));
    // The priority is a nice value, so it needs no privileges, although the JVM would warn.
    if (System.getProperty("os.name").equals("Linux")) {
      options.addAll(
          List.of(
              "-XX:ThreadPriorityPolicy=1", "-XX:CompilerThreadPriority=8", "-XX:-PrintWarnings"));
    }
    return options;
  }
}

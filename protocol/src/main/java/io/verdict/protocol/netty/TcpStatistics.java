package io.verdict.protocol.netty;

import io.verdict.protocol.net.PacketCounts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Reads the TCP counters that Linux keeps in memory for this network namespace. */
final class TcpStatistics {
  private static final Path PATH = Path.of("/proc/net/snmp");

  private TcpStatistics() {}

  static PacketCounts readCounts() {
    try {
      return parseCounts(Files.readAllLines(PATH));
    } catch (IOException unavailable) {
      return PacketCounts.UNKNOWN;
    }
  }

  /** Each protocol has a line of names, followed by a line of values. */
  static PacketCounts parseCounts(List<String> lines) {
    List<List<String>> rows =
        lines.stream()
            .filter(line -> line.startsWith("Tcp:"))
            .map(line -> List.of(line.split(" ", -1)))
            .toList();
    if (rows.size() != 2 || !rows.get(0).containsAll(List.of("OutSegs", "RetransSegs"))) {
      return PacketCounts.UNKNOWN;
    }
    return new PacketCounts(
        Long.parseLong(rows.get(1).get(rows.get(0).indexOf("OutSegs"))),
        Long.parseLong(rows.get(1).get(rows.get(0).indexOf("RetransSegs"))));
  }
}

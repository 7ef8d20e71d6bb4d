package io.verdict.protocol.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.net.PacketCounts;
import java.util.List;
import org.junit.jupiter.api.Test;

class TcpStatisticsTest {
  @Test
  void findsCountersByName() {
    List<String> lines =
        List.of(
            "Ip: Forwarding",
            "Ip: 1",
            "Tcp: MaxConn InSegs OutSegs RetransSegs InErrs",
            "Tcp: -1 900 1200 34 0",
            "Udp: InDatagrams",
            "Udp: 7");
    assertThat(TcpStatistics.parseCounts(lines)).isEqualTo(new PacketCounts(1_200, 34));
    assertThat(TcpStatistics.parseCounts(lines.subList(0, 2))).isEqualTo(PacketCounts.UNKNOWN);
  }
}

package io.verdict.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.message.NodeMessage.ClientRate;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TrafficMeterTest {
  private final TrafficMeter meter = new TrafficMeter();

  @Test
  void reportsSteadyRatesAndForgetsIdleClients() {
    for (int second = 0; second < 17; second++) {
      meter.recordBytes("User:a", null, 100, 0, TimeUnit.SECONDS.toNanos(second));
      meter.recordBytes("User:a", "replay", 0, 700, TimeUnit.SECONDS.toNanos(second));
    }

    assertThat(listRates(17))
        .containsExactly(
            new ClientRate("User:a", "replay", 0, 700), new ClientRate("User:a", null, 101, 0));
    assertThat(listRates(25)).isEmpty();
  }

  @Test
  void mergesClientIdsBeyondTheLimit() {
    for (int index = 0; index < TrafficMeter.MAX_CLIENT_COUNT + 100; index++) {
      meter.recordBytes("User:a", "client-" + index, 5, 0, 0);
    }

    assertThat(listRates(0))
        .hasSize(TrafficMeter.MAX_CLIENT_COUNT + 1)
        .startsWith(new ClientRate("User:a", TrafficMeter.OTHER_CLIENT_IDS, 100, 0));
  }

  private List<ClientRate> listRates(int second) {
    return ClientRate.selectHeaviest(
        meter.listRates(TimeUnit.SECONDS.toNanos(second)), Integer.MAX_VALUE);
  }
}

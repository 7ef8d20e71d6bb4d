package io.verdict.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.verdict.server.backup.archive.Promotion;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A promotion through failures of its command and its store. */
@Execution(ExecutionMode.CONCURRENT)
class PromotionFaultTest extends BackupFixture {
  /** The calls of the store are divided among this many tests. */
  private static final int CALL_STRIDE = 8;

  private SimulatedStandby standby;
  private CompletableFuture<Void> archiverRun;
  private int callCount;

  @BeforeEach
  void startStandby() {
    commitKey(TOPIC, "kept");
    archiverRun = archiver.startRun(ofSeconds(1), null);
    scenario.runFor(ofSeconds(2));
    standby = new SimulatedStandby(scenario.context, cluster, store, "standby");
    standby.startNodes();
    scenario.runFor(ofSeconds(3));
  }

  static IntStream listFirstCalls() {
    return IntStream.range(0, CALL_STRIDE);
  }

  /** The archive has a second chain without a restore point, and no archiver runs. */
  @ParameterizedTest
  @MethodSource("listFirstCalls")
  void repetitionCompletesAPromotionThatIsKilledAtAnyCall(int firstCall) {
    for (int failedCall = firstCall; ; failedCall += CALL_STRIDE) {
      store.failsBeforeWrite = name -> name.matches("chains/000002/.*2[.]manifest");
      archiverRun = archiver.startRun(ofSeconds(1), ofSeconds(1));
      scenario.waitUntil(
          ofSeconds(20), () -> Iterables.getLast(archiver.manifests).id().chain() == 2);
      archiver.killProcess();
      store.failsBeforeWrite = name -> false;
      commitKey(TOPIC, "last");

      int lastCall = failedCall;
      SimulatedArchiver operator =
          createOperator((method, name) -> failIf(callCount++ >= lastCall));
      CompletableFuture<Promotion> killed =
          operator.startPromotion("standby", /* isPlanned= */ true);
      scenario.waitUntil(ofSeconds(20), () -> callCount > lastCall || killed.isDone());
      operator.killProcess();

      checkPromotion(standby.promoteStandby(/* isPlanned= */ true));
      if (callCount <= lastCall) {
        return;
      }
      restartFixture();
    }
  }

  /** A write fails after it has taken effect, and the archiver runs. */
  @ParameterizedTest
  @MethodSource("listFirstCalls")
  void promotionOutlastsAFailureOfAnyCall(int firstCall) {
    for (int failedCall = firstCall; ; failedCall += CALL_STRIDE) {
      commitKey(TOPIC, "last");

      int lastCall = failedCall;
      SimulatedArchiver operator =
          createOperator(
              (method, name) -> {
                if (callCount++ == lastCall) {
                  failIf(!method.equals("putIfAbsent"));
                  store.failsAfterWrite =
                      written -> {
                        store.failsAfterWrite = other -> false;
                        return true;
                      };
                }
              });

      checkPromotion(clients.waitFor(operator.startPromotion("standby", /* isPlanned= */ true)));
      if (callCount <= lastCall) {
        return;
      }
      restartFixture();
    }
  }

  /** The command never takes a manifest's number, as if the archiver were always faster. */
  @ParameterizedTest(name = "isPlanned={0}")
  @ValueSource(booleans = {true, false})
  void archiverYieldsToAPromotionThatLosesEveryRace(boolean isPlanned) {
    var promotion =
        createOperator(
                (method, name) ->
                    failIf(
                        method.equals("putIfAbsent")
                            && name.endsWith(".manifest")
                            && (!isPlanned || findNewestPoint().isFinal())
                            && !archiverRun.isDone()))
            .startPromotion("standby", isPlanned);

    assertThat(clients.waitFor(promotion).isLossless()).isEqualTo(isPlanned);
    assertThatThrownBy(archiverRun::join).hasMessageContaining("is now fenced");
  }

  @ParameterizedTest
  @ValueSource(strings = {"000000000001.manifest", "000000000002.manifest", ".manifest"})
  void ignoresTheDamageOfASupersededChain(String damagedSuffix) {
    commitKey(TOPIC, "last");
    archiverRun = archiver.startRun(ofSeconds(1), ofSeconds(10));
    scenario.waitUntil(ofSeconds(20), () -> findNewestPoint().id().chain() == 2);
    scenario.runFor(ofSeconds(3));
    archiver.killProcess();
    store.objects.replaceAll(
        (name, contents) ->
            name.startsWith("chains/000001/") && name.endsWith(damagedSuffix)
                ? new byte[1]
                : contents);

    assertThat(standby.promoteStandby(/* isPlanned= */ false).point().chain()).isEqualTo(2);

    assertThat(readRecords(standby.startCluster(), TOPIC).values()).containsExactly("kept", "last");
  }

  /** Its nodes could not remove the entries after the store's last restore point. */
  @Test
  void refusesAStandbyThatIsAheadOfItsStore() {
    Set<String> copiedNames = Set.copyOf(store.objects.keySet());
    commitKey(TOPIC, "last");
    scenario.runFor(ofSeconds(5));
    archiver.killProcess();
    store.objects.keySet().retainAll(copiedNames);

    assertThatThrownBy(() -> standby.promoteStandby(/* isPlanned= */ false))
        .hasMessageContaining("is stopped or behind");

    checkPromotion(standby.promoteStandby(/* isPlanned= */ true));
  }

  @Test
  void refusesTheDirectoryOfAnotherBackup() {
    cluster.nodes.forEach(standby::crashNode);
    archiver.killProcess();
    store.objects.clear();
    archiver.createPoint();

    standby.startNodes();

    assertThatThrownBy(() -> clients.waitFor(standby.followers.get(0).result))
        .hasMessageContaining("from another backup");
  }

  private void restartFixture() {
    store.objects.clear();
    callCount = 0;
    startCluster();
    startStandby();
  }

  private SimulatedArchiver createOperator(MemoryArchiveStore.Interceptor interceptor) {
    return new SimulatedArchiver(
        scenario.context,
        cluster,
        MemoryArchiveStore.interceptCalls(store, interceptor),
        "operator");
  }

  private static void failIf(boolean condition) throws IOException {
    if (condition) {
      throw new IOException("The request was lost");
    }
  }

  private void checkPromotion(Promotion promotion) {
    assertThat(promotion.isLossless()).isTrue();
    assertThat(cluster.getMetadata().isFenced()).isTrue();
    assertThat(readRecords(standby.startCluster(), TOPIC).values()).containsExactly("kept", "last");
  }
}

package io.verdict.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.verdict.server.backup.archive.PointId;
import io.verdict.server.backup.archive.Promotion;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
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
  void nodeThatIsAheadOfThePromotionDoesNotComplete() {
    cluster.nodes.subList(1, cluster.nodes.size()).forEach(standby::crashNode);
    Set<String> copiedNames = Set.copyOf(store.objects.keySet());
    commitKey(TOPIC, "lost");
    scenario.runFor(ofSeconds(5));
    archiver.killProcess();
    store.objects.keySet().retainAll(copiedNames);
    standby.startNodes();
    SimulatedStandby.Follower ahead = standby.followers.get(0);

    standby.promoteStandby(/* isPlanned= */ false);

    assertThatThrownBy(() -> clients.waitFor(ahead.result))
        .hasMessageContaining("Start this node with an empty data directory");
    assertThat(ahead.isComplete()).isFalse();
  }

  @Test
  void refusesAnIncompletePointUntilItsObjectsArrive() {
    Map<String, byte[]> missingObjects = createPointWithoutObjects();

    assertThatThrownBy(() -> standby.promoteStandby(/* isPlanned= */ false))
        .hasMessageContainingAll("is incomplete", "Repeat this command");

    assertThat(store.objects).doesNotContainKeys("closed", "promotion");
    store.objects.putAll(missingObjects);
    standby.promoteStandby(/* isPlanned= */ false);
    assertThat(readRecords(standby.startCluster(), TOPIC).values()).containsExactly("kept", "last");
  }

  @Test
  void refusesAPointWithADamagedObjectUntilItIsRepaired() {
    Map<String, byte[]> intactObjects = createPointWithoutObjects();
    intactObjects.forEach(
        (name, contents) -> {
          byte[] damaged = contents.clone();
          damaged[damaged.length - 1] ^= 1;
          store.objects.put(name, damaged);
        });

    assertThatThrownBy(() -> standby.promoteStandby(/* isPlanned= */ false))
        .hasMessageContainingAll("does not match its checksum", "Repeat this command");

    assertThat(store.objects).doesNotContainKeys("closed", "promotion");
    store.objects.putAll(intactObjects);
    standby.promoteStandby(/* isPlanned= */ false);
    assertThat(readRecords(standby.startCluster(), TOPIC).values()).containsExactly("kept", "last");
  }

  @Test
  void refusesAnIncompletePointThatArrivesAfterTheProbe() {
    createPointWithoutObjects();
    String manifestName = getPathPrefix(findNewestPoint().id()) + ".manifest";
    byte[] manifest = store.objects.remove(manifestName);
    SimulatedArchiver operator =
        createOperator(
            (method, name) -> {
              if (method.equals("putIfAbsent") && name.equals("closed")) {
                store.objects.put(manifestName, manifest);
              }
            });

    assertThatThrownBy(
            () -> clients.waitFor(operator.startPromotion("standby", /* isPlanned= */ false)))
        .hasMessageContaining("is incomplete");

    assertThat(store.objects).doesNotContainKey("promotion");
  }

  @Test
  void repetitionCompletesAPromotionThatFailsAfterTheFence() {
    archiver.killProcess();
    commitKey(TOPIC, "last");
    Map<String, byte[]> missingObjects = new HashMap<>();
    SimulatedArchiver operator =
        createOperator(
            (method, name) -> {
              if (method.equals("putIfAbsent") && name.equals("closed")) {
                store.objects.keySet().stream()
                    .filter(stored -> stored.endsWith(".data"))
                    .toList()
                    .forEach(stored -> missingObjects.put(stored, store.objects.remove(stored)));
              }
            });

    assertThatThrownBy(
            () -> clients.waitFor(operator.startPromotion("standby", /* isPlanned= */ true)))
        .hasMessageContainingAll("The primary is fenced", "Repeat this command", "is missing");

    store.objects.putAll(missingObjects);
    checkPromotion(standby.promoteStandby(/* isPlanned= */ true));
  }

  /** The other backup is of the same cluster, so only its id tells it apart. */
  @Test
  void runningNodeRefusesAnotherBackupAtItsUrl() {
    archiver.killProcess();
    scenario.runFor(ofSeconds(2));
    SimulatedStandby.Follower follower = standby.followers.get(0);
    var appliedPoint = follower.appliedPoint;
    MemoryArchiveStore otherStore = new MemoryArchiveStore();
    SimulatedArchiver other = new SimulatedArchiver(scenario.context, cluster, otherStore, "other");
    commitKey(TOPIC, "other");
    other.createPoint();
    other.createPoint();

    store.objects.clear();
    store.objects.putAll(otherStore.objects);
    scenario.runFor(ofSeconds(15));

    assertThat(follower.appliedPoint).isSameAs(appliedPoint);
    assertThatThrownBy(() -> follower.result.getNow(null)).hasMessageContaining("Another backup");
  }

  /** Returns the objects that the store lacks. */
  private Map<String, byte[]> createPointWithoutObjects() {
    archiver.killProcess();
    cluster.nodes.forEach(standby::crashNode);
    commitKey(TOPIC, "last");
    archiver.createPoint();
    String prefix = getPathPrefix(findNewestPoint().id());
    Map<String, byte[]> objects = store.objects.subMap(prefix + "-", prefix + ".");
    Map<String, byte[]> missingObjects = Map.copyOf(objects);
    objects.clear();
    standby.startNodes();
    return missingObjects;
  }

  private static String getPathPrefix(PointId id) {
    return "chains/%06d/000000/%012d".formatted(id.chain(), id.number());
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

package io.verdict.simulation;

import com.google.common.base.Throwables;
import io.verdict.protocol.codec.ByteReader;
import io.verdict.simulation.load.LoadPlan;
import io.verdict.simulation.load.LoadResult;
import io.verdict.simulation.load.LoadScenario;
import io.verdict.simulation.load.Phase;
import io.verdict.simulation.load.Setup;
import io.verdict.testkit.simulator.InstrumentingClassLoader;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.stream.Stream;

/** Runs a {@link LoadSimulation} on classes that count their instructions. */
public final class LoadRunner {
  private static final ThreadLocal<ClassLoader> LOADERS =
      ThreadLocal.withInitial(LoadRunner::createLoader);

  private LoadRunner() {}

  /** Runs {@code plan} on the calling thread. The result depends only on the arguments. */
  public static LoadResult runPlan(LoadPlan plan, long seed) {
    return runSimulation(LOADERS.get(), plan, seed);
  }

  /**
   * Only a loader's first run executes lazy initializers, such as those of thread-local values. A
   * short run precedes all others, so that their instruction counts are equal.
   */
  private static ClassLoader createLoader() {
    ClassLoader loader = new InstrumentingClassLoader(LoadRunner::isCopied, LoadRunner::isCounted);
    LoadPlan warmUp =
        LoadScenario.OVERLOAD
            .createPlan()
            .withSetup(Setup.SMALL)
            .withScale(100)
            .withPhases(Phase.parsePhases("steady:1:2000"));
    runSimulation(loader, warmUp, /* seed= */ 1);
    return loader;
  }

  private static LoadResult runSimulation(ClassLoader loader, LoadPlan plan, long seed) {
    try {
      Method method =
          loader
              .loadClass(LoadSimulation.class.getName())
              .getDeclaredMethod("runPlan", LoadPlan.class, long.class);
      method.setAccessible(true);
      return (LoadResult) method.invoke(null, plan, seed);
    } catch (InvocationTargetException failure) {
      Throwables.throwIfUnchecked(failure.getTargetException());
      throw new IllegalStateException(failure);
    } catch (ReflectiveOperationException failure) {
      throw new LinkageError("Cannot load the instrumented simulation", failure);
    }
  }

  private static boolean isCopied(String className) {
    return className.startsWith("io.verdict.")
        && !className.startsWith(LoadPlan.class.getPackageName() + ".");
  }

  /** The rest of the codec has lazy caches, so its count would depend on the earlier runs. */
  private static boolean isCounted(String className) {
    if (className.startsWith(ByteReader.class.getPackageName() + ".")) {
      return className.equals(ByteReader.class.getName());
    }
    return Stream.of("testkit", "simulation", "bench")
        .noneMatch(module -> className.startsWith("io.verdict." + module + "."));
  }
}

import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/** Runs the tests of a JUnit selector, and exits with 1 at the first failure. */
public final class TestLauncher implements TestExecutionListener {
  private int successCount;

  public static void main(String[] arguments) {
    TestLauncher listener = new TestLauncher();
    LauncherFactory.create()
        .execute(
            LauncherDiscoveryRequestBuilder.request()
                .selectors(DiscoverySelectors.parse(arguments[0]).orElseThrow())
                .configurationParameter("jqwik.database", "")
                .build(),
            listener);
    System.exit(listener.successCount > 0 ? 0 : 2);
  }

  @Override
  public void executionFinished(TestIdentifier test, TestExecutionResult result) {
    if (result.getStatus() == TestExecutionResult.Status.FAILED) {
      result.getThrowable().ifPresent(Throwable::printStackTrace);
      System.out.println("\nFailed test: " + test.getLegacyReportingName());
      System.out.println("Failed selector: uid:" + test.getUniqueId());
      System.exit(1);
    } else if (test.isTest() && result.getStatus() == TestExecutionResult.Status.SUCCESSFUL) {
      successCount++;
    }
  }
}

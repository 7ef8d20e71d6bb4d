package io.verdict.cli;

import io.verdict.cli.warmup.WarmUp;
import io.verdict.server.node.NodeConfig;
import io.verdict.server.node.SecuritySettings;
import io.verdict.server.node.ServerProcess;
import io.verdict.server.node.Setting;
import io.verdict.server.node.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.security.Security;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "server", description = "Run one node until it is terminated.")
final class ServerCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The node's properties file.")
  Path configFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    // The JVM's caches of 30 s and 10 s would hide a node that has moved to another IP address.
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
    Settings settings = Settings.readFile(configFile, System.getenv());
    Path baseDirectory = configFile.toAbsolutePath().resolveSibling("");
    boolean isWarmUpEnabled = settings.getBoolean(Setting.WARM_UP_ENABLE);
    ServerProcess server = new ServerProcess(settings, baseDirectory);
    Runtime.getRuntime().addShutdownHook(new Thread(server::prepareExit, "shutdown"));
    WarmUp warmUp =
        new WarmUp(
            server.getNode(),
            NodeConfig.parseSettings(settings).roles(),
            new SecuritySettings(settings, baseDirectory),
            baseDirectory.resolve(settings.getText(Setting.DATA_DIR)));
    warmUp.deleteScratchDirectory();
    if (isWarmUpEnabled) {
      warmUp.runWarmUp();
    }
    Thread.currentThread().join();
    return ExitCode.SUCCESS;
  }
}

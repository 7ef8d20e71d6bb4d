package io.verdict.cli;

import io.verdict.server.node.ServerProcess;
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
    ServerProcess server =
        new ServerProcess(
            Settings.readFile(configFile, System.getenv()),
            configFile.toAbsolutePath().resolveSibling(""));
    Runtime.getRuntime().addShutdownHook(new Thread(server::prepareExit, "shutdown"));
    Thread.currentThread().join();
    return ExitCode.SUCCESS;
  }
}

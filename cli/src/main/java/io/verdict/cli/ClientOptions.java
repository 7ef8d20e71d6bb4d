package io.verdict.cli;

import io.verdict.client.VerdictAdmin;
import io.verdict.protocol.PropertiesFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A mixin for commands that connect to a cluster. */
final class ClientOptions {
  /** Shorter than the library's defaults, because somebody is waiting at a terminal. */
  private static final String TIMEOUT_MILLIS = "10000";

  @Option(
      names = "--bootstrap-server",
      paramLabel = "HOST:PORT",
      description = "Nodes to connect to first, separated by commas.")
  @Nullable String bootstrapServers;

  @Option(
      names = "--command-config",
      paramLabel = "FILE",
      description = "A file of client properties.")
  @Nullable Path configFile;

  /** Returns the file's properties, overridden by the options. */
  Map<String, String> readProperties() throws IOException {
    Map<String, String> properties = new HashMap<>();
    properties.put("default.api.timeout.ms", TIMEOUT_MILLIS);
    properties.put("max.block.ms", TIMEOUT_MILLIS);
    if (configFile != null) {
      properties.putAll(PropertiesFile.readEntries(configFile));
    }
    if (bootstrapServers != null) {
      properties.put("bootstrap.servers", bootstrapServers);
    }
    if (!properties.containsKey("bootstrap.servers")) {
      throw new IllegalArgumentException(
          "Give --bootstrap-server, or bootstrap.servers in the --command-config file");
    }
    return properties;
  }

  VerdictAdmin openAdmin() throws IOException {
    return VerdictAdmin.open(readProperties());
  }
}

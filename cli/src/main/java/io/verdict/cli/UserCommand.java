package io.verdict.cli;

import static java.util.stream.Collectors.joining;

import io.verdict.client.ToolRequests;
import io.verdict.client.VerdictAdmin;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.security.ScramUser;
import io.verdict.protocol.security.ScramVerifier;
import java.io.Console;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Manages SCRAM users. A password is never an argument, which other local users could read. */
@Command(name = "user", description = "Manage SCRAM users.")
final class UserCommand {
  private static final String DEFAULT_MECHANISM = "SCRAM-SHA-512";

  record UserList(List<ScramUser> users) {}

  @Command(
      name = "set",
      description = "Create a user, or replace its password for every mechanism that it has.")
  void setUser(
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--mechanism",
              defaultValue = DEFAULT_MECHANISM,
              description = "SCRAM-SHA-512 (the default) or SCRAM-SHA-256.")
          String mechanism,
      @Option(
              names = "--password-file",
              paramLabel = "FILE",
              description = "A file whose first line is the password. Default: prompt.")
          @Nullable Path passwordFile,
      @Option(
              names = "--iterations",
              paramLabel = "N",
              defaultValue = "4096",
              description = "From 4096 (the default) to 16384.")
          int iterationCount,
      @Mixin ClientOptions client,
      @Mixin OutputOptions output)
      throws IOException {
    ScramUser user = new ScramUser(name, mechanism.toUpperCase(Locale.ROOT));
    String password = readPassword(passwordFile);
    ScramVerifier verifier = ScramVerifier.fromPassword(user, password, iterationCount);
    try (VerdictAdmin admin = client.openAdmin()) {
      // The former password must not stay valid with another mechanism.
      Set<ScramUser> users = new LinkedHashSet<>(List.of(user));
      for (ScramUser existing : findUsers(admin, name)) {
        if (users.add(existing)) {
          admin.performOperation(
              new AdminOperation.SetUser(
                  ScramVerifier.fromPassword(existing, password, iterationCount)));
        }
      }
      admin.performOperation(new AdminOperation.SetUser(verifier));
      String mechanisms = users.stream().map(ScramUser::mechanism).collect(joining(" and "));
      output.printReport(user, () -> "Set the %s password of User:%s.".formatted(mechanisms, name));
    }
  }

  @Command(
      name = "delete",
      description = "Delete a user's passwords and close its connections. Its ACLs remain.")
  void deleteUser(
      @Parameters(paramLabel = "NAME") String name,
      @Mixin ClientOptions client,
      @Mixin OutputOptions output)
      throws IOException {
    try (VerdictAdmin admin = client.openAdmin()) {
      List<ScramUser> users = findUsers(admin, name);
      if (users.isEmpty()) {
        throw new IllegalArgumentException("User '" + name + "' does not exist");
      }
      users.forEach(user -> admin.performOperation(new AdminOperation.DeleteUser(user)));
      output.printReport(new UserList(users), () -> "Deleted User:" + name + ".");
    }
  }

  @Command(name = "list", description = "List the users and their mechanisms.")
  void listUsers(@Mixin ClientOptions client, @Mixin OutputOptions output) throws IOException {
    try (VerdictAdmin admin = client.openAdmin()) {
      List<ScramUser> users = new ToolRequests(admin).describeAccess().users();
      if (output.json || !users.isEmpty()) {
        output.printReport(
            new UserList(users),
            () ->
                users.stream()
                    .map(user -> user.name() + " " + user.mechanism())
                    .collect(joining("\n")));
      }
    }
  }

  private static List<ScramUser> findUsers(VerdictAdmin admin, String name) {
    return new ToolRequests(admin)
        .describeAccess().users().stream().filter(user -> user.name().equals(name)).toList();
  }

  @SuppressWarnings("SystemConsoleNull") // It is null without a terminal on JDK 17 to 21 and 25.
  private static String readPassword(@Nullable Path file) throws IOException {
    if (file != null) {
      return Files.readString(file).replaceFirst("^\uFEFF", "").lines().findFirst().orElse("");
    }
    Console console = System.console();
    char[] password = console == null ? null : console.readPassword("Password: ");
    if (password == null) {
      throw new IllegalArgumentException(
          "Give --password-file, or enter the password at a terminal");
    }
    return new String(password);
  }
}

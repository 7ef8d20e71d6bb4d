package io.verdict.cli;

import static java.util.stream.Collectors.joining;

import io.verdict.client.ToolRequests;
import io.verdict.client.VerdictAdmin;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.security.Acl;
import io.verdict.protocol.security.Operation;
import io.verdict.protocol.security.ResourceType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Manages access rules. */
@Command(name = "acl", description = "Manage access rules.")
final class AclCommand {
  record AclList(List<Acl> acls) {}

  /** Names one ACL for each combination of an operation and a resource. */
  static final class AclOptions {
    @Option(
        names = "--principal",
        paramLabel = "User:NAME",
        required = true,
        description = "User:* means every authenticated client.")
    String principal = "";

    @Option(
        names = "--operation",
        paramLabel = "OPERATION",
        split = ",",
        required = true,
        description = "${COMPLETION-CANDIDATES}.")
    List<Operation> operations = new ArrayList<>();

    @Option(names = "--topic", paramLabel = "NAME", description = "A topic, or * for all.")
    List<String> topics = new ArrayList<>();

    @Option(names = "--group", paramLabel = "NAME", description = "A consumer group, or *.")
    List<String> groups = new ArrayList<>();

    @Option(
        names = "--transactional-id",
        paramLabel = "ID",
        description = "A transactional id, or *.")
    List<String> transactionalIds = new ArrayList<>();

    @Option(names = "--key", paramLabel = "KEY", description = "An idempotency key, or *.")
    List<String> keys = new ArrayList<>();

    @Option(
        names = "--transactions-of",
        paramLabel = "User:NAME",
        description = "The transactions of a principal, or *.")
    List<String> owners = new ArrayList<>();

    @Option(names = "--cluster", description = "The cluster.")
    boolean cluster;

    @Option(names = "--prefix", description = "Match every name that starts with the given one.")
    boolean prefixed;

    @Option(names = "--deny", description = "Deny instead of allow. A denial takes precedence.")
    boolean denied;

    List<Acl> createAcls() {
      List<Acl> acls = new ArrayList<>();
      addAcls(ResourceType.TOPIC, topics, acls);
      addAcls(ResourceType.GROUP, groups, acls);
      addAcls(ResourceType.TRANSACTIONAL_ID, transactionalIds, acls);
      addAcls(ResourceType.IDEMPOTENCY_KEY, keys, acls);
      addAcls(ResourceType.TRANSACTION_OWNER, owners, acls);
      addAcls(ResourceType.CLUSTER, cluster ? List.of(ResourceType.CLUSTER_NAME) : List.of(), acls);
      if (acls.isEmpty()) {
        throw new IllegalArgumentException(
            "Give --topic, --group, --transactional-id, --key, --transactions-of or --cluster");
      }
      return acls;
    }

    private void addAcls(ResourceType type, List<String> names, List<Acl> acls) {
      for (String name : names) {
        if (type == ResourceType.TRANSACTION_OWNER && !name.equals(Acl.ANY_RESOURCE)) {
          Acl.checkPrincipal(name);
        }
        operations.forEach(
            operation -> acls.add(new Acl(principal, operation, type, name, prefixed, denied)));
      }
    }
  }

  @Command(name = "add", description = "Add rules.")
  void addAcls(@Mixin AclOptions options, @Mixin ClientOptions client, @Mixin OutputOptions output)
      throws IOException {
    List<Acl> acls = options.createAcls();
    acls.forEach(AclCommand::checkMatchesResources);
    try (VerdictAdmin admin = client.openAdmin()) {
      admin.performOperation(new AdminOperation.CreateAcls(acls));
      output.printReport(new AclList(acls), () -> "Added:\n" + formatAcls(acls));
    }
  }

  @Command(name = "remove", description = "Remove rules, given exactly as they were added.")
  void removeAcls(
      @Mixin AclOptions options, @Mixin ClientOptions client, @Mixin OutputOptions output)
      throws IOException {
    List<Acl> acls = options.createAcls();
    try (VerdictAdmin admin = client.openAdmin()) {
      admin.performOperation(new AdminOperation.DeleteAcls(acls));
      output.printReport(new AclList(acls), () -> "Removed:\n" + formatAcls(acls));
    }
  }

  @Command(name = "list", description = "List the rules.")
  void listAcls(
      @Option(
              names = "--principal",
              paramLabel = "User:NAME",
              description = "Only this principal's.")
          @Nullable String principal,
      @Mixin ClientOptions client,
      @Mixin OutputOptions output)
      throws IOException {
    try (VerdictAdmin admin = client.openAdmin()) {
      List<Acl> acls =
          new ToolRequests(admin)
              .describeAccess().acls().stream()
                  .filter(acl -> principal == null || acl.principal().equals(principal))
                  .toList();
      if (output.json || !acls.isEmpty()) {
        output.printReport(new AclList(acls), () -> formatAcls(acls));
      }
    }
  }

  /** A denial that matches nothing would leave the access open without a sign. */
  private static void checkMatchesResources(Acl acl) {
    String name = acl.resourceName();
    if (name.equals(Acl.ANY_RESOURCE)) {
      if (acl.prefixed()) {
        throw new IllegalArgumentException("* already means every name, so omit --prefix");
      }
    } else if (acl.resourceType() == ResourceType.TOPIC && !name.matches("[\\w.-]+")) {
      throw new IllegalArgumentException(
          "No topic can match '%s'; repeat --topic for several topics, or use --prefix"
              .formatted(name));
    }
  }

  private static String formatAcls(List<Acl> acls) {
    return acls.stream()
        .map(
            acl ->
                "%s %s %s on %s %s%s"
                    .formatted(
                        acl.denied() ? "deny" : "allow",
                        acl.principal(),
                        acl.operation(),
                        acl.resourceType(),
                        acl.resourceName(),
                        acl.prefixed() ? " (prefix)" : ""))
        .collect(joining("\n"));
  }
}

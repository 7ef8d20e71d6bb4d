package io.verdict.server.node;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.metadata.ClusterDescription.Controller;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.timing.Timing;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A node's place in the cluster; {@link Setting} describes each component. */
public record NodeConfig(
    int nodeId,
    Set<Role> roles,
    List<Controller> controllers,
    Address listener,
    Address advertisedListener,
    @Nullable String rack,
    int shardCount,
    Timing timing) {
  private static final int MAX_NODE_ID = 65_535;
  private static final Splitter LIST_SPLITTER = Splitter.on(',').trimResults().omitEmptyStrings();

  /** What a node does. */
  public enum Role {
    CONTROLLER,
    BROKER
  }

  public NodeConfig {
    boolean listed = controllers.stream().anyMatch(controller -> controller.nodeId() == nodeId);
    if (listed != roles.contains(Role.CONTROLLER)) {
      throw new IllegalArgumentException(
          "node.id=%d must be in controllers if and only if process.roles includes controller"
              .formatted(nodeId));
    }
    if (advertisedListener.host().matches("0\\.0\\.0\\.0|::")) {
      throw new IllegalArgumentException(
          "advertised.listener must be an address that others can reach, not "
              + advertisedListener);
    }
  }

  public static NodeConfig parseSettings(Settings settings) {
    Address listener = settings.parseValue(Setting.LISTENER, Address::parse);
    return new NodeConfig(
        settings.getInteger(Setting.NODE_ID, 0, MAX_NODE_ID),
        settings.parseValue(Setting.PROCESS_ROLES, NodeConfig::parseRoles),
        settings.parseValue(Setting.CONTROLLERS, NodeConfig::parseControllers),
        listener,
        settings.parseValue(
            Setting.ADVERTISED_LISTENER, text -> text.isEmpty() ? listener : Address.parse(text)),
        Strings.emptyToNull(settings.getText(Setting.BROKER_RACK)),
        settings.getInteger(Setting.STATE_SHARD_COUNT, 1, GroupIds.MAX_SHARD_COUNT),
        new Timing(
            getBaseMillis(settings, Setting.TIMING_ROUND_TRIP_MS),
            getBaseMillis(settings, Setting.TIMING_DISK_STALL_MS),
            getBaseMillis(settings, Setting.TIMING_PROCESS_PAUSE_MS)));
  }

  /** Returns the addresses to which other nodes and clients connect. */
  List<Address> listAdvertisedAddresses() {
    return Stream.concat(
            controllers.stream()
                .filter(controller -> controller.nodeId() == nodeId)
                .map(Controller::address),
            Stream.of(advertisedListener).filter(unused -> roles.contains(Role.BROKER)))
        .distinct()
        .toList();
  }

  private static int getBaseMillis(Settings settings, Setting setting) {
    return settings.getInteger(setting, Timing.MIN_BASE_MILLIS, Timing.MAX_TOTAL_MILLIS);
  }

  private static Set<Role> parseRoles(String text) {
    Set<Role> roles = EnumSet.noneOf(Role.class);
    for (String name : Splitter.on(',').trimResults().split(text.toUpperCase(Locale.ROOT))) {
      if (!name.matches("CONTROLLER|BROKER")) {
        throw new IllegalArgumentException("expected controller, broker or both");
      }
      roles.add(Role.valueOf(name));
    }
    return roles;
  }

  private static List<Controller> parseControllers(String text) {
    List<Controller> controllers =
        LIST_SPLITTER.splitToStream(text).map(NodeConfig::parseController).toList();
    if (controllers.isEmpty()
        || controllers.stream().map(Controller::nodeId).distinct().count() < controllers.size()) {
      throw new IllegalArgumentException("expected one or more controllers with distinct ids");
    }
    return controllers;
  }

  private static Controller parseController(String text) {
    List<String> parts = Splitter.on('@').trimResults().splitToList(text);
    if (parts.size() != 2) {
      throw new IllegalArgumentException("'" + text + "' is not of the form id@host:port");
    }
    return new Controller(
        (int) Settings.parseInteger(parts.get(0), 0, MAX_NODE_ID), Address.parse(parts.get(1)));
  }
}

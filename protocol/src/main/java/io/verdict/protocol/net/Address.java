package io.verdict.protocol.net;

import java.util.Arrays;
import java.util.List;

/** An unresolved TCP address. An IPv6 {@code host} has no brackets. */
public record Address(String host, int port) {
  private static final int MAX_PORT = 65_535;

  public Address {
    if (host.isEmpty() || port < 0 || port > MAX_PORT) {
      throw new IllegalArgumentException(
          "Address needs a host and a port from 0 to 65535: host='" + host + "', port=" + port);
    }
  }

  /** Parses {@code host:port} or {@code [ipv6]:port}, ignoring surrounding whitespace. */
  public static Address parse(String text) {
    String address = text.strip();
    int colonIndex = address.lastIndexOf(':');
    String host = address.substring(0, Math.max(colonIndex, 0));
    String port = address.substring(colonIndex + 1);
    if (!host.matches("[\\w.-]+|\\[[\\w:.%]+]") || !port.matches("[0-9]{1,5}")) {
      throw new IllegalArgumentException("Address '" + address + "' is not of the form host:port");
    }
    return new Address(
        host.startsWith("[") ? host.substring(1, host.length() - 1) : host, Integer.parseInt(port));
  }

  /** Parses one or more comma-separated addresses. */
  public static List<Address> parseList(String text) {
    List<Address> addresses =
        Arrays.stream(text.split(",", -1))
            .filter(item -> !item.isBlank())
            .map(Address::parse)
            .toList();
    if (addresses.isEmpty()) {
      throw new IllegalArgumentException("Address list '" + text + "' contains no host:port");
    }
    return addresses;
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}

package dev.varve.bench;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;

/** An entry of a cluster file, read without the product's classes so that any release's will do. */
record Node(String name, String role, String address, String http, String zone) {
  static List<Node> listedIn(Path clusterFile) {
    return Json.MAPPER.readTree(clusterFile).required("nodes").values().stream()
        .map(node ->
            new Node(
                node.required("name").asString(),
                node.required("role").asString(),
                node.required("address").asString(),
                node.required("http").asString(),
                node.path("zone").asString("")))
        .toList();
  }

  /** Looks up a {@code host:port}. */
  static InetSocketAddress resolve(String address) {
    int colon = address.lastIndexOf(':');
    return new InetSocketAddress(
        address.substring(0, colon), Integer.parseInt(address.substring(colon + 1)));
  }

  Layout.Group group() {
    return Layout.Group.of(role);
  }

  /** Returns its place among those of its role, from 1. */
  int number() {
    return Integer.parseInt(name.substring(role.length() + 1));
  }

  /** Returns where a node on loopback listens while a {@link DelayProxy} has its listed address. */
  String behindProxy() {
    return address.replace("127.0.", "127.1.");
  }
}

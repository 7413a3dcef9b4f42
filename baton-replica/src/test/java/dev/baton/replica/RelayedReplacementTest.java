package dev.baton.replica;

import static dev.baton.replica.TestCluster.NODE_NAMES;
import static dev.baton.replica.TestCluster.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.Membership;
import dev.baton.raft.LineagePosition;
import dev.baton.transport.MembershipHolder;
import dev.baton.transport.NettyPeerTransport;
import dev.baton.transport.TransportConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the nodes on sockets. Nodes a and c reach each other only through a third server. */
class RelayedReplacementTest {
  private static final String RELAY_NAME = "relay";

  /** Reserves a port on which no server listens. */
  private static final String UNREACHABLE_NAME = "unreachable";

  private static final class EmptyMembershipHolder implements MembershipHolder {
    @Override
    public Membership getMembership() {
      return Membership.getDefaultInstance();
    }

    @Override
    public void offerMembership(Membership membership) {}
  }

  private final Map<String, Socket> portReservations = new HashMap<>();
  private final Map<String, NettyPeerTransport> transports = new HashMap<>();
  private final Map<String, TestNode> nodes = new HashMap<>();

  @TempDir Path root;

  @AfterEach
  void stopServers() throws IOException {
    List.copyOf(nodes.keySet()).forEach(this::stopNode);
    transports.values().forEach(NettyPeerTransport::close);
    for (Socket socket : portReservations.values()) {
      socket.close();
    }
  }

  @Test
  void fencesReplacedMachineThroughRelay() throws IOException {
    for (String name : List.of("a", "b", "c", RELAY_NAME, UNREACHABLE_NAME)) {
      reservePort(name);
    }
    createTransport(RELAY_NAME).start();
    for (String name : NODE_NAMES) {
      startNode(name, name, journal -> journal.finishFirstStart(List.of(0)));
    }
    NODE_NAMES.forEach(this::awaitValues);
    stopNode("a");
    startNode("a", "replacement", _ -> {});
    awaitValues("a");
    stopNode("c");
    commitValue(1);
    List.of("a", "b").forEach(this::stopNode);

    startNode("a", "a", _ -> {});
    awaitCondition().until(nodes.get("a").replica::hasJoined);
    startNode("c", "c", _ -> {});

    awaitCondition()
        .failFast(() -> nodes.values().stream().anyMatch(TestNode::isLeader))
        .until(() -> !nodes.get("a").replica.hasJoined());
    assertThat(transports.get("c").isRelayed("a")).isTrue();
    startNode("b", "b", _ -> {});
    NODE_NAMES.forEach(name -> assertThat(awaitValues(name)).contains(1L));
  }

  private void commitValue(long value) {
    awaitCondition()
        .ignoreExceptions()
        .until(
            () ->
                nodes.values().stream()
                    .filter(TestNode::isLeader)
                    .findAny()
                    .orElseThrow()
                    .proposeEntry(TestNode.createEntry(value))
                    .get(),
            Objects::nonNull);
  }

  private List<Long> awaitValues(String name) {
    return awaitCondition()
        .ignoreExceptions()
        .until(() -> nodes.get(name).readValues().get(), Objects::nonNull);
  }

  private void startNode(String name, String machineName, TestNode.JournalSetup journalSetup)
      throws IOException {
    Path machineDirectory = root.resolve(machineName);
    var options =
        new JournalOptions(
            "test",
            name,
            1,
            machineDirectory.resolve("data"),
            machineDirectory.resolve("marker"),
            false,
            TestCluster.SNAPSHOT_INTERVAL_BYTES);
    NettyPeerTransport transport = createTransport(name);
    var assignment = new VoterAssignment(NODE_NAMES, LineagePosition.EMPTY);
    nodes.put(name, new TestNode(options, transport, assignment, journalSetup));
    transport.start();
  }

  private void stopNode(String name) {
    nodes.remove(name).close();
    transports.remove(name).close();
  }

  private NettyPeerTransport createTransport(String name) {
    var addresses = new HashMap<String, InetSocketAddress>();
    for (String peerName : List.of("a", "b", "c", RELAY_NAME)) {
      boolean isCut = List.of("ac", "ca").contains(name + peerName);
      addresses.put(peerName, getAddress(isCut ? UNREACHABLE_NAME : peerName));
    }
    var transport =
        new NettyPeerTransport(
            new TransportConfig(
                "test", 1, name, getAddress(name), null, new EmptyMembershipHolder()));
    transport.setPeers(addresses);
    transports.put(name, transport);
    return transport;
  }

  private void reservePort(String name) throws IOException {
    var socket = new Socket();
    portReservations.put(name, socket);
    socket.setReuseAddress(true);
    socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
  }

  private InetSocketAddress getAddress(String name) {
    return (InetSocketAddress) portReservations.get(name).getLocalSocketAddress();
  }
}

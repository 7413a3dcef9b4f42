package dev.baton.harness.network;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;
import static java.util.Objects.requireNonNull;

import com.google.common.net.InetAddresses;
import dev.baton.harness.system.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Configures the calling thread's network namespace with ioctls, so that iproute2 is not needed.
 */
final class NetworkNamespace {
  static final int MTU_BYTES = 60_000;

  private static final String TCP_BUFFER_LIMITS = "4096 1048576 33554432";

  private static final short AF_INET = 2;
  private static final int SOCK_DGRAM = 2;
  private static final short IFF_UP = 0x1;
  private static final short IFF_TUN_NO_PI = 0x1001;
  private static final long TUNSETIFF = 0x400454caL;
  private static final long SIOCSIFFLAGS = 0x8914;
  private static final long SIOCSIFADDR = 0x8916;
  private static final long SIOCSIFDSTADDR = 0x8918;
  private static final long SIOCSIFMTU = 0x8922;
  private static final int IFREQ_BYTES = 40;
  private static final int IFREQ_VALUE_OFFSET = 16;

  private final int controlSocket = Libc.socket(AF_INET, SOCK_DGRAM);
  private final int namespaceDescriptor = Libc.open("/proc/thread-self/ns/net", Libc.O_RDONLY);
  private final Map<Integer, Integer> tunnelDescriptorsByPeer = new HashMap<>();

  /** Takes the address at {@code index}, with one tunnel toward each of the other addresses. */
  NetworkNamespace(List<String> addresses, int index) {
    enableInterface(createRequest("lo"));
    raiseBufferLimit("tcp_rmem");
    raiseBufferLimit("tcp_wmem");
 if (System.getenv("TRACE_CC") != null) try { Files.writeString(Path.of("/proc/sys/net/ipv4/tcp_congestion_control"), System.getenv("TRACE_CC")); } catch (IOException e) { throw new IllegalStateException(e); }
    for (int peer = 0; peer < addresses.size(); peer++) {
      if (peer != index) {
        tunnelDescriptorsByPeer.put(
            peer, createTunnel("tun" + peer, addresses.get(index), addresses.get(peer)));
      }
    }
  }

  int getTunnelDescriptor(int peer) {
    return requireNonNull(tunnelDescriptorsByPeer.get(peer));
  }

  /** Makes this object's descriptors and path refer to {@code replacement}, which is consumed. */
  void replaceWith(NetworkNamespace replacement) {
    Libc.moveDescriptor(replacement.controlSocket, controlSocket);
    Libc.moveDescriptor(replacement.namespaceDescriptor, namespaceDescriptor);
    tunnelDescriptorsByPeer.forEach(
        (peer, descriptor) ->
            Libc.moveDescriptor(replacement.getTunnelDescriptor(peer), descriptor));
  }

  /** Returns a path by which other processes can enter the namespace while this one lives. */
  String getPath() {
    return "/proc/%d/fd/%d".formatted(ProcessHandle.current().pid(), namespaceDescriptor);
  }

  /** Creates a point-to-point TUN interface and returns its non-blocking file descriptor. */
  private int createTunnel(String interfaceName, String localAddress, String peerAddress) {
    int descriptor =
        Libc.open(NamespaceNetwork.TUN_DEVICE.toString(), Libc.O_RDWR | Libc.O_NONBLOCK);
    MemorySegment request = createRequest(interfaceName);
    request.set(JAVA_SHORT, IFREQ_VALUE_OFFSET, IFF_TUN_NO_PI);
    Libc.ioctl(descriptor, TUNSETIFF, request);
    setAddress(request, SIOCSIFADDR, localAddress);
    setAddress(request, SIOCSIFDSTADDR, peerAddress);
    setInteger(request, SIOCSIFMTU, MTU_BYTES);
    enableInterface(request);
    return descriptor;
  }

  private static MemorySegment createRequest(String interfaceName) {
    MemorySegment request = Arena.ofAuto().allocate(IFREQ_BYTES, Long.BYTES);
    request.setString(0, interfaceName);
    return request;
  }

  private void setAddress(MemorySegment request, long operation, String address) {
    request.set(JAVA_SHORT, IFREQ_VALUE_OFFSET, AF_INET);
    request
        .asSlice(IFREQ_VALUE_OFFSET + 4)
        .copyFrom(MemorySegment.ofArray(InetAddresses.forString(address).getAddress()));
    Libc.ioctl(controlSocket, operation, request);
  }

  private void setInteger(MemorySegment request, long operation, int value) {
    request.set(JAVA_INT, IFREQ_VALUE_OFFSET, value);
    Libc.ioctl(controlSocket, operation, request);
  }

  private void enableInterface(MemorySegment request) {
    request.set(JAVA_SHORT, IFREQ_VALUE_OFFSET, IFF_UP);
    Libc.ioctl(controlSocket, SIOCSIFFLAGS, request);
  }

  private static void raiseBufferLimit(String name) {
    try {
      Files.writeString(Path.of("/proc/sys/net/ipv4", name), TCP_BUFFER_LIMITS);
    } catch (IOException failure) {
      System.err.printf("Cannot raise %s; single connections will be slower: %s%n", name, failure);
    }
  }
}

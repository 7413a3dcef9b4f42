package dev.baton.harness.system;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds TCP ports for servers whose addresses must be known before they start.
 *
 * <p>A selected port is unbound until its server starts, and again during a restart. So that no
 * parallel test takes it then, each process reserves a block of ports by binding the first one.
 */
public final class LoopbackPorts {
  public static final String ADDRESS = "127.0.0.1";

  // Below the ephemeral range, so that no outgoing connection takes a selected port.
  private static final int MIN_PORT = 10_000;
  private static final int MAX_PORT = 30_000;
  private static final int BLOCK_PORT_COUNT = 250;

  private static @Nullable ServerSocket blockReservation;
  private static int nextOffset;

  private LoopbackPorts() {}

  /** Returns the first of {@code portCount} consecutive free ports. */
  public static synchronized int findFreeRange(int portCount) throws BindException {
    if (blockReservation == null) {
      blockReservation = reserveBlock();
    }
    for (int attemptCount = 0; attemptCount < BLOCK_PORT_COUNT; attemptCount++) {
      int offset = nextOffset + portCount < BLOCK_PORT_COUNT ? nextOffset : 0;
      int firstPort = blockReservation.getLocalPort() + 1 + offset;
      nextOffset = offset + portCount;
      if (nextOffset < BLOCK_PORT_COUNT
          && IntStream.range(firstPort, firstPort + portCount)
              .allMatch(LoopbackPorts::isPortFree)) {
        return firstPort;
      }
    }
    throw new BindException(
        "Found no %d consecutive free ports on %s".formatted(portCount, ADDRESS));
  }

  public static boolean isPortFree(int port) {
    try (var _ = bindPort(port)) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static ServerSocket reserveBlock() throws BindException {
    for (int port = MIN_PORT; port < MAX_PORT; port += BLOCK_PORT_COUNT) {
      try {
        return bindPort(port);
      } catch (IOException _) {
        // Another process has reserved this block.
      }
    }
    throw new BindException(
        "Every block of ports from %d to %d on %s is in use"
            .formatted(MIN_PORT, MAX_PORT, ADDRESS));
  }

  private static ServerSocket bindPort(int port) throws IOException {
    return new ServerSocket(port, 0, InetAddress.ofLiteral(ADDRESS));
  }
}

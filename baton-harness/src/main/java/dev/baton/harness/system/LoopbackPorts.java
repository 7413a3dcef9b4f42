package dev.baton.harness.system;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds TCP ports for servers whose addresses must be known before they start. */
public final class LoopbackPorts {
  public static final String ADDRESS = "127.0.0.1";

  // Below the ephemeral range, so that no outgoing connection takes a selected port.
  private static final int MIN_PORT = 10_000;
  private static final int MAX_PORT = 30_000;
  private static final int MAX_ATTEMPT_COUNT = 100;

  private LoopbackPorts() {}

  /** Returns the first of {@code portCount} consecutive free ports. */
  public static int findFreeRange(int portCount) throws BindException {
    return ThreadLocalRandom.current()
        .ints(MAX_ATTEMPT_COUNT, MIN_PORT, MAX_PORT - portCount)
        .filter(port -> IntStream.range(port, port + portCount).allMatch(LoopbackPorts::isPortFree))
        .findFirst()
        .orElseThrow(
            () ->
                new BindException(
                    "Found no %d consecutive free ports on %s".formatted(portCount, ADDRESS)));
  }

  public static boolean isPortFree(int port) {
    try (var _ = new ServerSocket(port, 0, InetAddress.ofLiteral(ADDRESS))) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}

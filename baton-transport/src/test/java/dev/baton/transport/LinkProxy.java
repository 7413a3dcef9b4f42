package dev.baton.transport;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;

/** A loopback TCP proxy that can stop forwarding in either direction without closing a socket. */
final class LinkProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Queue<Socket> sockets = new ConcurrentLinkedQueue<>();
  private volatile boolean requestsBlocked;
  private volatile boolean repliesBlocked;

  LinkProxy(InetSocketAddress target) throws IOException {
    var _ =
        executor.submit(
            () -> {
              while (true) {
                Socket client = listener.accept();
                sockets.add(client);
                connectClient(client, target);
              }
            });
  }

  private void connectClient(Socket client, InetSocketAddress target) throws IOException {
    try {
      var server = new Socket(target.getAddress(), target.getPort());
      sockets.add(server);
      var _ = executor.submit(() -> copyBytes(client, server, () -> requestsBlocked));
      var _ = executor.submit(() -> copyBytes(server, client, () -> repliesBlocked));
    } catch (IOException e) {
      client.close();
    }
  }

  /** A stream that has lost bytes stays silent, like a connection in retransmission backoff. */
  private static Void copyBytes(Socket source, Socket sink, BooleanSupplier isBlocked)
      throws IOException {
    byte[] buffer = new byte[1 << 16];
    for (int count; (count = source.getInputStream().read(buffer)) >= 0; ) {
      if (isBlocked.getAsBoolean()) {
        return null;
      }
      sink.getOutputStream().write(buffer, 0, count);
    }
    if (!isBlocked.getAsBoolean()) {
      sink.close();
    }
    return null;
  }

  InetSocketAddress getAddress() {
    return (InetSocketAddress) listener.getLocalSocketAddress();
  }

  void blockRequests() {
    requestsBlocked = true;
  }

  void blockReplies() {
    repliesBlocked = true;
  }

  void unblockTraffic() {
    requestsBlocked = false;
    repliesBlocked = false;
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
    executor.shutdownNow();
  }
}

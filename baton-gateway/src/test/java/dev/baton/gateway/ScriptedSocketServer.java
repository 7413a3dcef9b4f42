package dev.baton.gateway;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;

/** A TCP server on loopback that runs a script for each connection and then closes it. */
final class ScriptedSocketServer implements AutoCloseable {
  interface Script {
    void serveConnection(Socket socket) throws IOException;
  }

  private final ServerSocket listener;

  ScriptedSocketServer(Script script) throws IOException {
    this(new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1")), script);
  }

  ScriptedSocketServer(ServerSocket listener, Script script) {
    this.listener = listener;
    Thread.startVirtualThread(
        () -> {
          try {
            while (true) {
              runScript(listener.accept(), script);
            }
          } catch (IOException _) {
            // The listener has closed.
          }
        });
  }

  static void runScript(Socket socket, Script script) {
    Thread.startVirtualThread(
        () -> {
          try (socket) {
            script.serveConnection(socket);
          } catch (IOException _) {
            // The peer has closed the connection.
          }
        });
  }

  String getUrl() {
    return "http://127.0.0.1:" + listener.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}

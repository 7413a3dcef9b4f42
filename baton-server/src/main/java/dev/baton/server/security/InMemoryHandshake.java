package dev.baton.server.security;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import javax.net.ssl.SSLSession;

/** A TLS handshake without sockets, which applies the same checks as a real one. */
final class InMemoryHandshake {
  private InMemoryHandshake() {}

  /** Returns the server's session. The client expects a certificate for {@code host}. */
  static SSLSession runHandshake(SslContext clientContext, SslContext serverContext, String host) {
    SslHandler serverHandler = serverContext.newHandler(ByteBufAllocator.DEFAULT);
    var server = new EmbeddedChannel(serverHandler);
    // Without a port, the client caches no session.
    var client = new EmbeddedChannel(clientContext.newHandler(ByteBufAllocator.DEFAULT, host, -1));
    try {
      while (!client.outboundMessages().isEmpty() || !server.outboundMessages().isEmpty()) {
        deliverMessages(client, server);
        deliverMessages(server, client);
      }
      return serverHandler.engine().getSession();
    } finally {
      client.finishAndReleaseAll();
      server.finishAndReleaseAll();
    }
  }

  private static void deliverMessages(EmbeddedChannel sender, EmbeddedChannel receiver) {
    for (Object message = sender.readOutbound(); message != null; message = sender.readOutbound()) {
      receiver.writeInbound(message);
    }
  }
}

package dev.baton.transport;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import dev.baton.protocol.PeerHello;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The accepting end of a connection: checks the handshake, then serves requests. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty closes the channel after a failed write.
final class InboundConnection extends SimpleChannelInboundHandler<Frame> {
  private static final Logger logger = LoggerFactory.getLogger(InboundConnection.class);
  private static final long MIN_KEEPALIVE_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

  /** One read can hold thousands of requests, so pausing reads does not bound large replies. */
  private static final int MAX_REPLY_BACKLOG_BYTES = 64 << 20;

  private static final int SMALL_REPLY_BYTES = 16 << 10;

  private final TransportConfig config;
  private final Set<String> peerNames;
  private final ServiceRegistry services;
  private @Nullable String senderName;
  private long lastKeepaliveNanos = System.nanoTime();

  InboundConnection(TransportConfig config, Set<String> peerNames, ServiceRegistry services) {
    this.config = config;
    this.peerNames = peerNames;
    this.services = services;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Frame frame) throws IOException {
    // The decoder passes on the frames that it has buffered, also after an invalid one.
    if (!context.channel().isActive()) {
      return;
    }
    if (senderName != null && !peerNames.contains(senderName)) {
      throw new IOException("node=%s is no longer a peer".formatted(senderName));
    }
    if (senderName == null && frame.type() == Frame.HELLO) {
      handleHello(context, PeerHello.parseFrom(frame.payload()));
    } else if (senderName != null && frame.type() == Frame.REQUEST) {
      long requestId = frame.requestId();
      services
          .dispatchRequest(senderName, frame.serviceId(), frame.payload())
          .whenComplete(
              (reply, error) ->
                  context.writeAndFlush(createReply(context, requestId, reply, error).encode()));
    } else if (senderName != null && frame.type() == Frame.MESSAGE) {
      services.dispatchRequest(senderName, frame.serviceId(), frame.payload());
    } else if (senderName != null && frame.type() == Frame.KEEPALIVE) {
      sendKeepalive(context);
    } else {
      throw new IOException("Unexpected frame type=" + frame.type());
    }
  }

  private void handleHello(ChannelHandlerContext context, PeerHello hello) {
    String mismatch = Handshake.findMismatch(config, peerNames, hello);
    if (mismatch == null) {
      senderName = hello.getSenderName();
      context.writeAndFlush(Frame.createConnectionFrame(Frame.HELLO, ByteString.EMPTY).encode());
    } else {
      Frame refusal = Frame.createConnectionFrame(Frame.ERROR, ByteString.copyFromUtf8(mismatch));
      context.writeAndFlush(refusal.encode()).addListener(ChannelFutureListener.CLOSE);
    }
  }

  private static Frame createReply(
      ChannelHandlerContext context, long requestId, ByteString reply, @Nullable Throwable error) {
    String cause;
    if (error != null) {
      cause = Throwables.getRootCause(error).toString();
    } else if (reply.size() > Frame.MAX_PAYLOAD_BYTES) {
      cause = "Reply has %d bytes, limit %d".formatted(reply.size(), Frame.MAX_PAYLOAD_BYTES);
    } else if (reply.size() > SMALL_REPLY_BYTES
        && context.channel().bytesBeforeWritable() > MAX_REPLY_BACKLOG_BYTES) {
      cause = "Reply has %d bytes, and the queue of replies is full".formatted(reply.size());
    } else {
      return new Frame(Frame.REPLY, 0, requestId, reply);
    }
    return new Frame(Frame.ERROR, 0, requestId, ByteString.copyFromUtf8(cause));
  }

  /** Acknowledges progress, because the sender's keepalives can queue behind a large request. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (senderName != null
        && System.nanoTime() - lastKeepaliveNanos > MIN_KEEPALIVE_INTERVAL_NANOS) {
      sendKeepalive(context);
    }
  }

  // Invariant: this end writes only in response to input, so the dialing end observes a link that
  // is cut in either direction as silence.
  private void sendKeepalive(ChannelHandlerContext context) {
    lastKeepaliveNanos = System.nanoTime();
    context.writeAndFlush(Frame.createConnectionFrame(Frame.KEEPALIVE, ByteString.EMPTY).encode());
  }

  /** Bounds the queued replies by not reading further requests. */
  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    context.channel().config().setAutoRead(context.channel().isWritable());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    logger.debug("Closing the connection from {}", context.channel().remoteAddress(), cause);
    context.close();
  }
}

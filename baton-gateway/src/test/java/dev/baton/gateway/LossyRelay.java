package dev.baton.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A TCP relay on loopback whose kernel can drop a client's packets without acknowledging them. */
final class LossyRelay implements AutoCloseable {
  private static final String HOST = "127.0.0.1";

  /** Linux drops a socket's incoming packets whose TTL is lower. It needs no privilege. */
  private static final IntegerUnixChannelOption IP_MINTTL =
      new IntegerUnixChannelOption("IP_MINTTL", /* level= */ 0, /* optname= */ 21);

  private final List<Channel> clients = new CopyOnWriteArrayList<>();
  private final EventLoopGroup eventLoops;
  private final Channel listener;

  /** Skips the test on a system other than Linux. */
  LossyRelay(int upstreamPort) {
    assumeTrue(Epoll.isAvailable(), "The kernel bounds retransmission only with epoll");
    eventLoops = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    listener =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(EpollServerSocketChannel.class)
            .childOption(ChannelOption.AUTO_READ, false)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel client) {
                    connectUpstream(client, upstreamPort);
                  }
                })
            .bind(HOST, 0)
            .syncUninterruptibly()
            .channel();
  }

  String getUrl() {
    return "http://" + HOST + ":" + ((InetSocketAddress) listener.localAddress()).getPort();
  }

  /** Affects only the connections that are open. */
  void setPacketLoss(boolean isEnabled) {
    clients.stream()
        .filter(Channel::isOpen)
        .forEach(client -> client.config().setOption(IP_MINTTL, isEnabled ? 255 : 0));
  }

  /** Acknowledges and discards what clients send on the connections that are open. */
  void stopForwarding() {
    for (Channel client : clients) {
      client
          .pipeline()
          .addFirst(
              new SimpleChannelInboundHandler<Object>() {
                @Override
                protected void channelRead0(ChannelHandlerContext context, Object bytes) {}
              });
    }
  }

  @Override
  public void close() {
    var _ = eventLoops.shutdownGracefully(0, 5, SECONDS).syncUninterruptibly();
  }

  private void connectUpstream(Channel client, int port) {
    clients.add(client);
    var connected =
        new Bootstrap()
            .group(eventLoops)
            .channel(EpollSocketChannel.class)
            .handler(new Forwarder(client))
            .connect(HOST, port);
    client.pipeline().addLast(new Forwarder(connected.channel()));
    var _ = connected.addListener(_ -> client.config().setAutoRead(true));
  }

  private static final class Forwarder extends ChannelInboundHandlerAdapter {
    private final Channel target;

    Forwarder(Channel target) {
      this.target = target;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      var _ = target.writeAndFlush(message);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      var _ = target.close();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
    }
  }
}

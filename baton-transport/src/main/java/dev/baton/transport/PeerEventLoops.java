package dev.baton.transport;

import com.google.common.collect.ImmutableList;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;

/** The I/O threads of the transport. They use epoll if its native library can be loaded. */
final class PeerEventLoops {
  static final Class<? extends Channel> CHANNEL_TYPE =
      Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;

  static final Class<? extends ServerChannel> SERVER_CHANNEL_TYPE =
      Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;

  /** The replication connections from this index on carry only bursts and very high rates. */
  private static final int FIRST_SPARE_CONNECTION_INDEX = 2;

  final EventLoopGroup group;

  private final List<EventLoop> urgentLoops;
  private final List<EventLoop> bulkLoops;

  PeerEventLoops(int threadCount) {
    group =
        new MultiThreadIoEventLoopGroup(
            threadCount,
            new DefaultThreadFactory("peer-io", true),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    List<EventLoop> loops =
        ImmutableList.copyOf(group).stream().map(EventLoop.class::cast).toList();
    urgentLoops = loops.subList(0, Math.ceilDiv(threadCount, 2));
    bulkLoops = loops.subList(threadCount / 2, threadCount);
  }

  /**
   * Returns the loop of a connection that this server dials. The frames of one commit share a
   * wake-up, and do not wait for the encryption of bulk data if there is a second loop.
   */
  EventLoop selectLoop(String peerName, Lane lane, int connectionIndex) {
    return lane == Lane.BULK || connectionIndex >= FIRST_SPARE_CONNECTION_INDEX
        ? bulkLoops.get(connectionIndex % bulkLoops.size())
        : urgentLoops.get(Math.floorMod(peerName.hashCode(), urgentLoops.size()));
  }
}

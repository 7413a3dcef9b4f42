package dev.baton.gateway.http;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.socket.nio.NioChannelOption;
import java.util.Map;
import java.util.Optional;
import jdk.net.ExtendedSocketOptions;

/**
 * Lets the kernel detect a lost connection, without a frame that the HTTP server could count. NIO,
 * the transport on systems other than Linux, has only keep-alive. See journal/kernel-timeout.md.
 */
final class TcpSockets {
  /**
   * The kernel discards a connection whose data or keep-alive probes are unacknowledged for this
   * long, also if the process is frozen or has ended.
   */
  private static final int USER_TIMEOUT_SECONDS = 10;

  private TcpSockets() {}

  static void enableLossDetection(Channel channel, int keepAliveIntervalSeconds) {
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    channel
        .config()
        .setOptions(
            channel instanceof EpollSocketChannel
                ? Map.of(
                    EpollChannelOption.TCP_KEEPIDLE, keepAliveIntervalSeconds,
                    EpollChannelOption.TCP_KEEPINTVL, keepAliveIntervalSeconds,
                    EpollChannelOption.TCP_USER_TIMEOUT, USER_TIMEOUT_SECONDS * 1_000)
                : Map.of(
                    NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE),
                    keepAliveIntervalSeconds,
                    NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL),
                    keepAliveIntervalSeconds,
                    NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT),
                    USER_TIMEOUT_SECONDS / keepAliveIntervalSeconds - 1));
  }

  /** Returns nothing for a closed channel, and on systems other than Linux. */
  static Optional<RoundTripMeter.Sample> sampleRoundTrip(Channel channel) {
    if (!(channel instanceof EpollSocketChannel socket) || !socket.isActive()) {
      return Optional.empty();
    }
    EpollTcpInfo info = socket.tcpInfo();
    return Optional.of(
        new RoundTripMeter.Sample(
            MICROSECONDS.toNanos(info.rtt()),
            MILLISECONDS.toNanos(info.lastAckRecv()),
            info.retransmits() > 0));
  }

  /** Returns whether a retransmission timeout has passed since the latest acknowledgement. */
  static boolean isRetransmitting(Channel channel) {
    return channel instanceof EpollSocketChannel socket
        && socket.isActive()
        && socket.tcpInfo().retransmits() > 0;
  }
}

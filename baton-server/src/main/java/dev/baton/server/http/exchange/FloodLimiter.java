package dev.baton.server.http.exchange;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.EventLoop;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps an event loop answering in time while requests arrive faster than it can refuse them. If it
 * served all flooding connections, every reply would be late, and clients that repeat a request
 * after its timeout would sustain the flood. So it serves one, and discards the others' backlogs
 * unread. See journal/request-floods.md.
 */
final class FloodLimiter {
  /** The consecutive refusals during congestion from which a connection counts as flooding. */
  static final int MIN_FLOOD_REFUSAL_COUNT = 128;

  /** An immediate close would make the client reconnect, and repeat the whole backlog at once. */
  private static final long CLOSE_DELAY_SECONDS = 3;

  private final Map<EventLoop, Channel> servedChannelsByLoop = new ConcurrentHashMap<>();

  /** Must be called on the event loop of {@code channel}. */
  void limitFlood(Channel channel, Runnable closeAction) {
    Channel served =
        servedChannelsByLoop.merge(
            channel.eventLoop(), channel, (current, _) -> current.isActive() ? current : channel);
    if (!served.equals(channel)) {
      channel.config().setAutoRead(false);
      channel.pipeline().addFirst(new ReadBlocker());
      var _ = channel.eventLoop().schedule(closeAction, CLOSE_DELAY_SECONDS, SECONDS);
    }
  }

  /** Without automatic reads, the HTTP/2 codec requests them itself. */
  private static final class ReadBlocker extends ChannelOutboundHandlerAdapter {
    @Override
    public void read(ChannelHandlerContext context) {}
  }
}

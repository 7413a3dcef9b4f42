package dev.baton.gateway.http;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Ints;
import dev.baton.gateway.limit.RateShare;
import dev.baton.gateway.spi.OutboundRequest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Connection.PropertyKey;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.UniformStreamByteDistributor;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;

/** An HTTP/2 connection, which carries one exchange on each stream. */
final class Http2Connection extends HttpConnection {
  /** Bounds the outcomes that one lost connection makes unknown, and the cost of flow control. */
  static final int MAX_STREAM_COUNT = 128;

  /** These calls can be resent. On fewer connections, more replies share a system call. */
  private static final int MAX_DEDUPLICATED_STREAM_COUNT = 1_000;

  private static final int MAX_HEADER_BYTES = 64 << 10;
  private static final int RECEIVE_WINDOW_BYTES = 4 << 20;
  private static final int MIN_SEND_WINDOW_BYTES = 16 << 10;
  private static final int KEEP_ALIVE_INTERVAL_SECONDS = 1;
  private static final int MIN_REPLIES_PER_RESET = 8;
  private static final long PING_TIMEOUT_NANOS = SECONDS.toNanos(6);

  // By stream ID, in the order of the writes and so of the request timeouts.
  private final SequencedMap<Integer, Exchange> exchanges = new LinkedHashMap<>();
  private final Consumer<HttpConnection> settingsListener;
  private final Http2ConnectionHandler codec;
  private final ChannelHandlerContext codecContext;
  private final PingSchedule pings = new PingSchedule();
  private final ArrivalTracker arrivals = new ArrivalTracker();
  private final int maxStreamCount;
  private final Set<Integer> unrepeatableStreamIds = new HashSet<>();
  // They have timed out without a reset, and still count toward the server's stream limit.
  private final SequencedSet<Integer> abandonedStreamIds = new LinkedHashSet<>();
  // A stream's value is the last stream ID that existed once its request had been written.
  private final PropertyKey requestEndKey;
  // A reply on a higher stream proves that the server has read every abandoned request.
  private int abandonedEndStreamId = -1;
  private int highestAnsweredStreamId;
  private int answeredExchangeCount;
  private long repliesSinceResetCount;
  private int unwrittenBodyBytes;
  private boolean retransmitting;

  /**
   * The connection is usable once {@code settingsListener} has run, because it then knows the
   * server's limits.
   */
  Http2Connection(Channel channel, Endpoint endpoint, Consumer<HttpConnection> settingsListener) {
    super(channel, endpoint, KEEP_ALIVE_INTERVAL_SECONDS);
    this.settingsListener = settingsListener;
    maxStreamCount = endpoint.deduplicates() ? MAX_DEDUPLICATED_STREAM_COUNT : MAX_STREAM_COUNT;
    var listener = new FrameListener();
    var connection = new DefaultHttp2Connection(/* server= */ false);
    // The default distributor maintains a tree of stream priorities, which no request has.
    connection
        .remote()
        .flowController(
            new DefaultHttp2RemoteFlowController(
                connection, new UniformStreamByteDistributor(connection)));
    codec =
        new Http2ConnectionHandlerBuilder()
            .connection(connection)
            .initialSettings(
                new Http2Settings()
                    .pushEnabled(false)
                    .initialWindowSize(RECEIVE_WINDOW_BYTES)
                    .maxHeaderListSize(MAX_HEADER_BYTES))
            .gracefulShutdownTimeoutMillis(0)
            // Keys and paths never repeat, and would evict the rest of the table at every request.
            .headerSensitivityDetector(Http2HeadersEncoder.ALWAYS_SENSITIVE)
            .frameListener(listener)
            .build();
    codec.connection().addListener(listener);
    requestEndKey = codec.connection().newKey();
    EmptyFlushFilter.installHandler(channel);
    arrivals.recordProbe(0, System.nanoTime());
    codecContext = channel.pipeline().addLast(codec, this).context(codec);
  }

  @Override
  int getMaxExchangeCount() {
    return Math.clamp(codec.connection().local().maxActiveStreams(), 1, maxStreamCount);
  }

  @Override
  boolean hasExchanges() {
    return !exchanges.isEmpty();
  }

  @Override
  boolean hasUnansweredExchange() {
    return exchanges.size() > answeredExchangeCount;
  }

  @Override
  boolean hasUnrepeatableExchange() {
    return !unrepeatableStreamIds.isEmpty();
  }

  @Override
  boolean hasAbandonedRequest() {
    return highestAnsweredStreamId <= abandonedEndStreamId;
  }

  @Override
  boolean receivesDuringUpload() {
    return true; // WINDOW_UPDATE frames.
  }

  @Override
  boolean hasCapacity(long nowNanos) {
    var connection = codec.connection();
    int sendWindowBytes =
        codec.encoder().flowController().windowSize(connection.connectionStream());
    return connection.numActiveStreams() < maxStreamCount
        && unrepeatableStreamIds.size() < MAX_STREAM_COUNT
        && connection.local().canOpenStream()
        && !connection.goAwayReceived()
        && !connection.goAwaySent()
        && sendWindowBytes - unwrittenBodyBytes >= MIN_SEND_WINDOW_BYTES
        && !retransmitting
        && pings.allowsRequest(nowNanos);
  }

  @Override
  void encodeRequest(Exchange exchange, long nowNanos) {
    OutboundRequest request = exchange.takeRequest(nowNanos);
    int streamId = codec.connection().local().incrementAndGetNextStreamId();
    exchanges.put(streamId, exchange);
    if (!endpoint.isRepeatable(request.method())) {
      unrepeatableStreamIds.add(streamId);
    }
    pings.recordRequest(nowNanos);
    RateShare.Ticket ticket = exchange.findRateTicket();
    if (ticket != null) {
      arrivals.addRequest(streamId, ticket);
    }
    int bodyBytes = request.body().size();
    Http2Headers headers =
        new DefaultHttp2Headers(false)
            .method(request.method())
            .scheme(endpoint.url().getScheme())
            .authority(endpoint.url().getRawAuthority())
            .path(request.target());
    request.headers().forEach(headers::add);
    if (bodyBytes > 0 || !request.method().equals("GET")) {
      headers.addInt("content-length", bodyBytes);
    }
    ChannelPromise headersWritten =
        channel
            .newPromise()
            .addListener(
                write -> {
                  // The encoder checks the server's limit before it produces a byte.
                  if (write.cause() instanceof Http2Exception.HeaderListSizeException) {
                    removeExchange(
                        streamId,
                        unsent ->
                            unsent.finishWith(new ExchangeResult.NotSent("headers_too_large")));
                  }
                });
    // The codec closes the stream or the connection if a write fails, which ends the exchange.
    var _ =
        codec
            .encoder()
            .writeHeaders(codecContext, streamId, headers, 0, bodyBytes == 0, headersWritten);
    if (bodyBytes == 0) {
      recordRequestEnd(streamId);
    } else if (headersWritten.cause() == null) {
      unwrittenBodyBytes += bodyBytes;
      ChannelPromise bodyWritten =
          channel
              .newPromise()
              .addListener(
                  write -> {
                    unwrittenBodyBytes -= bodyBytes;
                    if (write.isSuccess()) {
                      recordRequestEnd(streamId);
                    }
                  });
      ByteBuf body = Unpooled.wrappedBuffer(request.body().asReadOnlyByteBuffer());
      var _ = codec.encoder().writeData(codecContext, streamId, body, 0, true, bodyWritten);
    }
  }

  private void recordRequestEnd(int streamId) {
    Http2Stream stream = codec.connection().stream(streamId);
    if (stream != null) {
      stream.setProperty(requestEndKey, codec.connection().local().lastStreamCreated());
    }
    Exchange exchange = exchanges.get(streamId);
    if (exchange != null && exchange.recordRequestEnd()) {
      removeExchange(streamId, Exchange::finishReply);
    }
  }

  @Override
  void enforceTimeouts(long nowNanos) {
    while (hasExchanges() && isRequestTimeoutExpired(exchanges.firstEntry().getValue(), nowNanos)) {
      abandonStream(exchanges.firstEntry().getKey(), nowNanos);
    }
    retransmitting = TcpSockets.isRetransmitting(channel);
    // Servers tolerate resets that are rare among the requests.
    if (!abandonedStreamIds.isEmpty() && repliesSinceResetCount >= MIN_REPLIES_PER_RESET) {
      cancelStream(abandonedStreamIds.removeFirst());
    }
    if (pings.getPingWaitNanos(nowNanos) > PING_TIMEOUT_NANOS) {
      abortConnection(CONNECTION_LOST);
    } else if (!hasExchanges() && codec.connection().numActiveStreams() > 0) {
      retireConnection(); // Closing it cancels the abandoned streams.
    } else {
      sendProbeIfDue(nowNanos);
    }
  }

  private void sendProbeIfDue(long nowNanos) {
    PingSchedule.Probe probe = pings.startProbeIfDue(nowNanos, arrivals.needsProbe());
    if (probe == PingSchedule.Probe.NONE) {
      return;
    }
    arrivals.recordProbe(codec.connection().local().lastStreamCreated(), nowNanos);
    var _ =
        probe == PingSchedule.Probe.PING
            ? codec.encoder().writePing(codecContext, false, nowNanos, channel.newPromise())
            : codec
                .encoder()
                .writeSettings(codecContext, new Http2Settings(), channel.newPromise());
    channel.flush();
  }

  /**
   * Resets the stream at once only if it still transfers data. Servers treat many resets as an
   * attack, and close the connection with its other streams.
   */
  private void abandonStream(int streamId, long nowNanos) {
    Exchange expired = requireNonNull(exchanges.get(streamId));
    boolean isReceiving = expired.hasStatus();
    abandonedEndStreamId = Math.max(abandonedEndStreamId, getRequestEndStreamId(streamId));
    // Without a read since the write, only closing the connection ends a retransmission.
    // Without a reply, no reset frees the abandoned streams, although the probes are answered.
    if (Math.max(nowNanos - lastReadAtNanos, pings.getExhaustedNanos(nowNanos))
        >= expired.getWaitNanos(nowNanos)) {
      retireConnection();
    }
    removeExchange(streamId, exchange -> exchange.abortReply(REQUEST_TIMEOUT));
    if (isReceiving || isSending(streamId)) {
      cancelStream(streamId);
    } else {
      abandonedStreamIds.add(streamId);
    }
  }

  /** A request that is still being sent ends now, because its stream is then reset. */
  private int getRequestEndStreamId(int streamId) {
    Http2Stream stream = codec.connection().stream(streamId);
    Integer endStreamId = stream == null ? null : stream.getProperty(requestEndKey);
    return requireNonNullElse(endStreamId, codec.connection().local().lastStreamCreated());
  }

  private boolean isSending(int streamId) {
    Http2Stream stream = codec.connection().stream(streamId);
    return stream != null && stream.state().localSideOpen();
  }

  @Override
  long getPingWaitNanos(long nowNanos) {
    return pings.getPingWaitNanos(nowNanos);
  }

  @Override
  long getSilenceNanos(long nowNanos) {
    return hasExchanges() ? pings.getSilenceNanos(nowNanos) : 0;
  }

  @Override
  void recordRead(long nowNanos) {
    super.recordRead(nowNanos);
    pings.recordRead(nowNanos);
  }

  @Override
  void abortExchanges(String reason) {
    while (hasExchanges()) {
      removeExchange(exchanges.firstEntry().getKey(), exchange -> exchange.abortReply(reason));
    }
  }

  private void removeExchange(int streamId, Consumer<Exchange> finisher) {
    Exchange exchange = exchanges.remove(streamId);
    if (exchange != null) {
      unrepeatableStreamIds.remove(streamId);
      if (exchange.hasStatus()) {
        answeredExchangeCount--;
      }
      lastUsedAtNanos = System.nanoTime();
      if (!hasExchanges()) {
        pings.recordIdle();
      }
      finisher.accept(exchange);
    }
  }

  /**
   * RFC 9113, section 8.7, says that a refused stream was not processed, but servers break that
   * rule. See journal/refused-streams.md.
   */
  private void abortRefusedStream(int streamId) {
    removeExchange(streamId, exchange -> exchange.abortReply("stream_refused"));
  }

  private void cancelStream(int streamId) {
    repliesSinceResetCount = 0;
    var _ =
        codec.resetStream(codecContext, streamId, Http2Error.CANCEL.code(), channel.newPromise());
    channel.flush();
  }

  private void finishStream(int streamId) {
    if (!requireNonNull(exchanges.get(streamId)).recordReplyEnd()) {
      return;
    }
    removeExchange(streamId, Exchange::finishReply);
    // A server can refuse a request before it has read all of it.
    if (isSending(streamId)) {
      cancelStream(streamId);
    }
  }

  private final class FrameListener extends Http2EventAdapter {
    @Override
    public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings)
        throws Http2Exception {
      var flowController = codec.decoder().flowController();
      Http2Stream connectionStream = codec.connection().connectionStream();
      flowController.incrementWindowSize(
          connectionStream,
          RECEIVE_WINDOW_BYTES - flowController.initialWindowSize(connectionStream));
      // A limit of zero streams is temporary, and further connections would get it too.
      if (codec.connection().local().maxActiveStreams() > 0) {
        settingsListener.accept(Http2Connection.this);
      }
    }

    @Override
    public void onHeadersRead(
        ChannelHandlerContext context,
        int streamId,
        Http2Headers headers,
        int streamDependency,
        short weight,
        boolean exclusive,
        int padding,
        boolean endOfStream) {
      onHeadersRead(context, streamId, headers, padding, endOfStream);
    }

    @Override
    public void onHeadersRead(
        ChannelHandlerContext context,
        int streamId,
        Http2Headers headers,
        int padding,
        boolean endOfStream) {
      int statusCode = requireNonNullElse(Ints.tryParse(String.valueOf(headers.status())), 0);
      boolean startsReply = statusCode >= 200;
      if (startsReply) {
        pings.recordReply();
        arrivals.recordReply(streamId);
        repliesSinceResetCount++;
        highestAnsweredStreamId = Math.max(highestAnsweredStreamId, streamId);
      }
      Exchange exchange = exchanges.get(streamId);
      if (exchange == null) {
        return;
      }
      // An interim (1xx) response is skipped.
      if (exchange.hasStatus()) {
        exchange.addGrpcStatus(headers.get(GrpcStatus.FIELD_NAME));
      } else if (startsReply) {
        exchange.startReply(statusCode, headers);
        answeredExchangeCount++;
        recordReplyStart(exchange);
      }
      if (endOfStream && exchange.hasStatus()) {
        finishStream(streamId);
      }
    }

    @Override
    public int onDataRead(
        ChannelHandlerContext context,
        int streamId,
        ByteBuf data,
        int padding,
        boolean endOfStream) {
      int consumedBytes = data.readableBytes() + padding;
      Exchange exchange = exchanges.get(streamId);
      if (exchange == null || !exchange.hasStatus()) {
        return consumedBytes;
      }
      if (!exchange.appendBody(data)) {
        removeExchange(streamId, _ -> {});
        cancelStream(streamId);
      } else if (endOfStream) {
        finishStream(streamId);
      }
      return consumedBytes;
    }

    @Override
    public void onPingAckRead(ChannelHandlerContext context, long data) {
      pings.recordPingAcknowledgement();
      arrivals.recordAcknowledgement(System.nanoTime());
    }

    @Override
    public void onSettingsAckRead(ChannelHandlerContext context) {
      arrivals.recordAcknowledgement(System.nanoTime());
    }

    @Override
    public void onRstStreamRead(ChannelHandlerContext context, int streamId, long errorCode) {
      if (errorCode == Http2Error.REFUSED_STREAM.code()) {
        abortRefusedStream(streamId);
      } else if (errorCode == Http2Error.NO_ERROR.code()) {
        // The server needs no more of the request, and its reply stands (RFC 9113, section 8.1).
        recordRequestEnd(streamId);
      }
    }

    @Override
    public void onGoAwayRead(
        ChannelHandlerContext context, int lastStreamId, long errorCode, ByteBuf debugData) {
      exchanges.keySet().stream()
          .filter(streamId -> streamId > lastStreamId)
          .toList()
          .forEach(Http2Connection.this::abortRefusedStream);
    }

    @Override
    public void onStreamClosed(Http2Stream stream) {
      abandonedStreamIds.remove(stream.id());
      removeExchange(
          stream.id(),
          exchange -> exchange.abortReply(channel.isActive() ? "stream_reset" : CONNECTION_LOST));
    }
  }
}

package dev.baton.gateway.http;

import dev.baton.gateway.spi.OutboundRequest;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import org.jspecify.annotations.Nullable;

/** An HTTP/1.1 connection, which carries one exchange at a time. */
final class Http1Connection extends HttpConnection {
  private static final int MAX_HEADER_BYTES = 64 << 10;

  private @Nullable Exchange currentExchange;
  private ChannelFuture lastWrite;
  private boolean keepAlive = true;

  Http1Connection(Channel channel, Endpoint endpoint) {
    super(channel, endpoint);
    lastWrite = channel.newSucceededFuture();
    var codec =
        new HttpClientCodec(
            new HttpDecoderConfig().setMaxHeaderSize(MAX_HEADER_BYTES), false, false);
    channel.pipeline().addLast(codec, this);
  }

  @Override
  int getMaxExchangeCount() {
    return 1;
  }

  @Override
  boolean hasExchanges() {
    return currentExchange != null;
  }

  @Override
  boolean hasCapacity(long nowNanos) {
    return currentExchange == null && keepAlive;
  }

  @Override
  void writeRequest(Exchange exchange, long nowNanos) {
    currentExchange = exchange;
    keepAlive = false;
    OutboundRequest request = exchange.takeRequest(nowNanos);
    var message =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            HttpMethod.valueOf(request.method()),
            request.target(),
            Unpooled.wrappedBuffer(request.body().asReadOnlyByteBuffer()));
    message.headers().set(HttpHeaderNames.HOST, endpoint.url().getRawAuthority());
    request.headers().forEach(message.headers()::set);
    if (!request.body().isEmpty() || !message.method().equals(HttpMethod.GET)) {
      HttpUtil.setContentLength(message, request.body().size());
    }
    lastWrite = channel.write(message).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
  }

  @Override
  void enforceTimeouts(long nowNanos) {
    if (currentExchange != null && isRequestTimeoutExpired(currentExchange, nowNanos)) {
      abortConnection(REQUEST_TIMEOUT);
    }
  }

  @Override
  void abortExchanges(String reason) {
    Exchange exchange = currentExchange;
    currentExchange = null;
    if (exchange != null) {
      exchange.abortReply(reason);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    try {
      if (currentExchange != null
          && message instanceof HttpObject part
          && part.decoderResult().isSuccess()) {
        readResponsePart(currentExchange, part);
      } else {
        abortConnection(channel.isActive() ? MALFORMED_RESPONSE : CONNECTION_LOST);
      }
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  private void readResponsePart(Exchange exchange, HttpObject part) {
    // An interim (1xx) response and its empty content are skipped.
    if (part instanceof HttpResponse response && response.status().code() >= 200) {
      keepAlive = HttpUtil.isKeepAlive(response);
      exchange.startReply(response.status().code(), response.headers());
    }
    if (!(part instanceof HttpContent content) || !exchange.hasStatus()) {
      return;
    }
    if (!exchange.appendBody(content.content())) {
      currentExchange = null;
      abortConnection(CONNECTION_LOST);
    } else if (part instanceof LastHttpContent) {
      currentExchange = null;
      lastUsedAtNanos = System.nanoTime();
      // A server can answer before it has read the whole request.
      keepAlive &= lastWrite.isSuccess();
      if (!keepAlive) {
        closeConnection();
      }
      exchange.finishReply();
    }
  }
}

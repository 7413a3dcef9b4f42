package dev.baton.gateway.http;

import com.google.common.base.Throwables;
import dev.baton.gateway.spi.OutboundRequest;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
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
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** An HTTP/1.1 connection, which carries one exchange at a time. */
final class Http1Connection extends HttpConnection {
  private static final int MAX_HEADER_BYTES = 64 << 10;
  private static final int KEEP_ALIVE_INTERVAL_SECONDS = 2;

  // The JDK exposes the type of an alert only in the exception's message.
  private static final Pattern CERTIFICATE_ALERT =
      Pattern.compile(
          "Received fatal alert: (\\w*certificate|unknown_ca|access_denied|decrypt_error|handshake_failure)");

  private final boolean usesTls13;
  private @Nullable Exchange currentExchange;
  private ChannelFuture lastWrite;
  private boolean hasReadResponse;
  private boolean keepAlive = true;
  private boolean closeDelimited;

  Http1Connection(Channel channel, Endpoint endpoint) {
    super(channel, endpoint, KEEP_ALIVE_INTERVAL_SECONDS);
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    usesTls13 = tls != null && tls.engine().getSession().getProtocol().equals("TLSv1.3");
    lastWrite = channel.newSucceededFuture();
    // After a failed write, the socket may still hold a reply or a TLS alert.
    channel.config().setAutoClose(false);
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
  boolean hasUnansweredExchange() {
    return currentExchange != null && !currentExchange.hasStatus();
  }

  @Override
  boolean hasUnrepeatableExchange() {
    return currentExchange != null && !endpoint.isRepeatable(currentExchange.getMethod());
  }

  @Override
  boolean hasCapacity(long nowNanos) {
    return currentExchange == null && keepAlive;
  }

  @Override
  void encodeRequest(Exchange exchange, long nowNanos) {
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
    lastWrite =
        channel
            .write(message)
            .addListener(
                write -> {
                  if (write.isSuccess()
                      && exchange.recordRequestEnd()
                      && exchange.equals(currentExchange)) {
                    finishExchange(exchange);
                  }
                });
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
    if (exchange != null && certificateRejection.isDone()) {
      exchange.finishWith(new ExchangeResult.NotSent("connect_failed"));
    } else if (exchange != null) {
      exchange.abortReply(reason);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    try {
      if (currentExchange != null
          && !currentExchange.isReplyComplete()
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
    hasReadResponse = true;
    // An interim (1xx) response and its empty content are skipped.
    if (part instanceof HttpResponse response && response.status().code() >= 200) {
      keepAlive = HttpUtil.isKeepAlive(response);
      closeDelimited =
          !HttpUtil.isContentLengthSet(response) && !HttpUtil.isTransferEncodingChunked(response);
      exchange.startReply(response.status().code(), response.headers());
      recordReplyStart(exchange);
    }
    if (!(part instanceof HttpContent content) || !exchange.hasStatus()) {
      return;
    }
    if (!exchange.appendBody(content.content())) {
      currentExchange = null;
      abortConnection(CONNECTION_LOST);
    } else if (part instanceof LastHttpContent last) {
      exchange.addGrpcStatus(last.trailingHeaders().get(GrpcStatus.FIELD_NAME));
      if (exchange.recordReplyEnd()) {
        finishExchange(exchange);
      }
    }
  }

  private void finishExchange(Exchange exchange) {
    currentExchange = null;
    lastUsedAtNanos = System.nanoTime();
    // A server can refuse a request before it has read all of it.
    keepAlive &= lastWrite.isSuccess();
    if (!keepAlive) {
      closeConnection();
    }
    if (closeDelimited) {
      exchange.finishCloseDelimitedReply(hasClosureAlert());
    } else {
      exchange.finishReply();
    }
  }

  /**
   * A TLS 1.3 server checks the client certificate after the client's handshake has ended, but
   * before it reads a request (RFC 8446, section 4.4.2.4).
   */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (usesTls13
        && !hasReadResponse
        && Throwables.getRootCause(cause) instanceof SSLException alert
        && CERTIFICATE_ALERT.matcher(alert.toString()).find()) {
      certificateRejection.complete(alert.toString());
    }
    super.exceptionCaught(context, cause);
  }

  private boolean hasClosureAlert() {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    return tls != null && tls.sslCloseFuture().isSuccess();
  }
}

package dev.baton.gateway.http;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.core.port.SendPermit;
import dev.baton.gateway.spi.OutboundRequest;
import dev.baton.gateway.spi.ProviderReply;
import dev.baton.protocol.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One request and the assembly of its reply. */
final class Exchange {
  private static final Logger logger = LoggerFactory.getLogger(Exchange.class);
  private static final ImmutableSet<String> COMPRESSED_ENCODINGS =
      ImmutableSet.of("gzip", "x-gzip", "deflate", "br", "zstd");

  private final SendPermit permit;
  private final Consumer<ExchangeResult> callback;
  private final Semaphore replyBufferBytes;
  // Null after the write, so that a call in flight does not retain its headers.
  private @Nullable OutboundRequest request;
  private long phaseStartedAtNanos = System.nanoTime();
  private int statusCode;
  private Map<String, String> headers = Map.of();
  private ByteString body = ByteString.EMPTY;
  private boolean finished;

  Exchange(
      OutboundRequest request,
      SendPermit permit,
      Consumer<ExchangeResult> callback,
      Semaphore replyBufferBytes) {
    this.request = request;
    this.permit = permit;
    this.callback = callback;
    this.replyBufferBytes = replyBufferBytes;
  }

  SendPermit.Decision tryConsumePermit() {
    return permit.tryConsume();
  }

  /** Returns the request, once, and starts the request timeout. */
  OutboundRequest takeRequest(long nowNanos) {
    OutboundRequest taken = requireNonNull(request, "The request has already been written");
    request = null;
    phaseStartedAtNanos = nowNanos;
    return taken;
  }

  /** Returns the time in the queue or, after {@link #takeRequest}, the time since the write. */
  long getWaitNanos(long nowNanos) {
    return nowNanos - phaseStartedAtNanos;
  }

  boolean hasStatus() {
    return statusCode != 0;
  }

  void startReply(
      int statusCode,
      Iterable<? extends Map.Entry<? extends CharSequence, ? extends CharSequence>> fields) {
    this.statusCode = statusCode;
    headers = new HashMap<>();
    for (var field : fields) {
      headers.putIfAbsent(
          Ascii.toLowerCase(field.getKey().toString()), field.getValue().toString());
    }
  }

  /** Returns false if the body has exceeded a limit, which finishes the exchange. */
  boolean appendBody(ByteBuf chunk) {
    boolean isOversized = body.size() + chunk.readableBytes() > Limits.MAX_PAYLOAD_BYTES;
    if (isOversized || !replyBufferBytes.tryAcquire(chunk.readableBytes())) {
      finishWithoutBody(!isOversized);
      return false;
    }
    body = body.concat(UnsafeByteOperations.unsafeWrap(ByteBufUtil.getBytes(chunk)));
    return true;
  }

  void finishReply() {
    ByteString content = decodeBody();
    if (content == null) {
      finishWithoutBody(false);
    } else {
      finishWith(
          new ExchangeResult.Replied(
              new ProviderReply(statusCode, headers, content, false), false));
    }
  }

  /**
   * Returns null if the body cannot be decoded within the payload limit. No rule would match an
   * encoded body, so a decline could pass as a success.
   */
  private @Nullable ByteString decodeBody() {
    String encoding = Ascii.toLowerCase(headers.getOrDefault("content-encoding", ""));
    if (body.isEmpty() || !COMPRESSED_ENCODINGS.contains(encoding)) {
      return body;
    }
    try (var input = new GZIPInputStream(body.newInput())) {
      byte[] content = input.readNBytes(Limits.MAX_PAYLOAD_BYTES);
      return input.read() < 0 ? UnsafeByteOperations.unsafeWrap(content) : null;
    } catch (IOException _) {
      return null;
    }
  }

  /** Finishes a written request of whose reply nothing more will arrive. */
  void abortReply(String reason) {
    if (hasStatus()) {
      finishWithoutBody(true);
    } else {
      finishWith(new ExchangeResult.Unanswered(reason));
    }
  }

  void finishWith(ExchangeResult result) {
    checkState(!finished, "The exchange has already finished");
    finished = true;
    replyBufferBytes.release(body.size());
    try {
      callback.accept(result);
    } catch (Throwable e) {
      // Propagating it would close the connection and lose the replies to the other calls on it.
      logger.error("The callback of a provider request failed", e);
    }
  }

  private void finishWithoutBody(boolean truncated) {
    finishWith(
        new ExchangeResult.Replied(
            new ProviderReply(statusCode, headers, ByteString.EMPTY, true), truncated));
  }
}

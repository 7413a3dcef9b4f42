package dev.baton.gateway.http;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.core.port.SendPermit;
import dev.baton.gateway.spi.OutboundRequest;
import dev.baton.gateway.spi.ProviderReply;
import dev.baton.protocol.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.EOFException;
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
  private static final ImmutableSet<String> GZIP_ENCODINGS = ImmutableSet.of("gzip", "x-gzip");
  private static final ImmutableSet<String> UNSUPPORTED_ENCODINGS =
      ImmutableSet.of("deflate", "br", "zstd");

  private final SendPermit permit;
  private final Consumer<ExchangeResult> callback;
  private final Semaphore replyBufferBytes;
  private final boolean isHeadRequest;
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
    isHeadRequest = request.method().equals("HEAD");
  }

  SendPermit.Decision tryConsumePermit() {
    return permit.tryConsume();
  }

  boolean isPermitRevoked() {
    return permit.isRevoked();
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

  /** Adds the gRPC status, which is the only trailer that affects an outcome, to the headers. */
  void addGrpcStatus(@Nullable CharSequence status) {
    if (status != null) {
      headers.merge(
          GrpcStatus.FIELD_NAME,
          status.toString(),
          (header, trailer) -> trailer.equals(GrpcStatus.OK) ? header : trailer);
    }
  }

  /** Returns false if the body has exceeded a limit, which finishes the exchange. */
  boolean appendBody(ByteBuf chunk) {
    if (body.size() + chunk.readableBytes() > Limits.MAX_PAYLOAD_BYTES) {
      finishWithoutBody();
    } else if (!replyBufferBytes.tryAcquire(chunk.readableBytes())) {
      finishTruncated();
    } else {
      body = body.concat(UnsafeByteOperations.unsafeWrap(ByteBufUtil.getBytes(chunk)));
    }
    return !finished;
  }

  /** Finishes a reply whose end the protocol has marked. */
  void finishReply() {
    Long declaredBytes = Longs.tryParse(headers.getOrDefault("content-length", ""));
    if (canHaveBody() && declaredBytes != null && declaredBytes != body.size()) {
      finishTruncated();
    } else {
      finishBody(/* isEndMarked= */ true, /* hasClosureAlert= */ false);
    }
  }

  /** Finishes a reply without a length, whose connection has closed. */
  void finishCloseDelimitedReply(boolean hasClosureAlert) {
    finishBody(/* isEndMarked= */ !canHaveBody(), hasClosureAlert);
  }

  private boolean canHaveBody() {
    return !isHeadRequest && statusCode != 204 && statusCode != 304;
  }

  // An undecodable body is omitted. No rule would match it, so a decline could pass as a success.
  private void finishBody(boolean isEndMarked, boolean hasClosureAlert) {
    String encoding = Ascii.toLowerCase(headers.getOrDefault("content-encoding", ""));
    if (!body.isEmpty() && GZIP_ENCODINGS.contains(encoding)) {
      finishGzipBody(isEndMarked);
    } else if (!isEndMarked && !CloseDelimitedBodies.isComplete(body, hasClosureAlert)) {
      finishTruncated();
    } else if (!body.isEmpty() && UNSUPPORTED_ENCODINGS.contains(encoding)) {
      finishWithoutBody();
    } else {
      finishWithBody(body);
    }
  }

  /** The gzip format marks its own end. */
  private void finishGzipBody(boolean isEndMarked) {
    byte[] content;
    try (var input = new GZIPInputStream(body.newInput())) {
      content = input.readNBytes(Limits.MAX_PAYLOAD_BYTES + 1);
    } catch (IOException e) {
      if (e instanceof EOFException || !isEndMarked) {
        finishTruncated();
      } else {
        finishWithoutBody();
      }
      return;
    }
    if (content.length > Limits.MAX_PAYLOAD_BYTES) {
      finishWithoutBody();
    } else {
      finishWithBody(UnsafeByteOperations.unsafeWrap(content));
    }
  }

  /** Finishes a written request of whose reply nothing more will arrive. */
  void abortReply(String reason) {
    if (hasStatus()) {
      finishTruncated();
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

  private void finishWithBody(ByteString content) {
    finishWith(new ExchangeResult.Replied(new ProviderReply(statusCode, headers, content, false)));
  }

  private void finishWithoutBody() {
    finishWith(
        new ExchangeResult.Replied(new ProviderReply(statusCode, headers, ByteString.EMPTY, true)));
  }

  private void finishTruncated() {
    finishWith(new ExchangeResult.Unanswered("response_truncated"));
  }
}

package dev.baton.gateway.http;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.core.port.SendPermit;
import dev.baton.gateway.limit.LimitedPermit;
import dev.baton.gateway.limit.RateShare;
import dev.baton.gateway.limit.ReplyMemory;
import dev.baton.gateway.spi.OutboundRequest;
import dev.baton.gateway.spi.ProviderReply;
import dev.baton.protocol.Limits;
import dev.baton.protocol.json.AbridgedJson;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.EOFException;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One request and the assembly of its reply. */
final class Exchange {
  private static final Logger logger = LoggerFactory.getLogger(Exchange.class);
  private static final String DEFLATE_ENCODING = "deflate";
  private static final ImmutableSet<String> COMPRESSED_ENCODINGS =
      ImmutableSet.of("gzip", "x-gzip", DEFLATE_ENCODING);

  // Some servers put the name of a character set in Content-Encoding.
  private static final ImmutableSet<String> IDENTITY_ENCODINGS =
      ImmutableSet.of("", "identity", "none", "utf-8", "utf8", "us-ascii", "iso-8859-1");

  // With its headers, such a body fits TCP's initial window, so it leaves the socket at once.
  private static final int MAX_SMALL_BODY_BYTES = 8 << 10;

  private final SendPermit permit;
  private final Consumer<ExchangeResult> callback;
  private final ReplyMemory.Quota quota;
  private final String method;
  private final boolean isLargeRequest;
  // Null after the write, so that a call in flight does not retain its headers.
  private @Nullable OutboundRequest request;
  private long phaseStartedAtNanos = System.nanoTime();
  private int statusCode;
  private Map<String, String> headers = Map.of();
  private ByteString body = ByteString.EMPTY;
  private boolean requestComplete;
  private boolean replyComplete;
  private int reservedBytes;
  private boolean finished;

  Exchange(
      OutboundRequest request,
      SendPermit permit,
      Consumer<ExchangeResult> callback,
      ReplyMemory.Quota quota) {
    this.request = request;
    this.permit = permit;
    this.callback = callback;
    this.quota = quota;
    method = request.method();
    isLargeRequest = request.body().size() > MAX_SMALL_BODY_BYTES;
  }

  String getMethod() {
    return method;
  }

  SendPermit.Decision tryConsumePermit() {
    return permit.tryConsume();
  }

  RateShare.@Nullable Ticket findRateTicket() {
    return permit instanceof LimitedPermit limited ? limited.ticket() : null;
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

  /**
   * Records that the request is written, or that the server has asked for no more of it. Returns
   * whether the exchange can finish.
   */
  boolean recordRequestEnd() {
    requestComplete = true;
    return replyComplete;
  }

  /** Returns whether the exchange can finish. */
  boolean recordReplyEnd() {
    replyComplete = true;
    return !isEarlySuccess();
  }

  boolean isReplyComplete() {
    return replyComplete;
  }

  boolean isLargeSuccessfulRequest() {
    return isLargeRequest && statusCode / 100 == 2;
  }

  /** A server can acknowledge a request that it is still reading. */
  private boolean isEarlySuccess() {
    return !requestComplete && statusCode / 100 == 2;
  }

  void startReply(
      int statusCode,
      Iterable<? extends Map.Entry<? extends CharSequence, ? extends CharSequence>> fields) {
    this.statusCode = statusCode;
    headers = new HashMap<>();
    for (var field : fields) {
      String name = Ascii.toLowerCase(field.getKey().toString());
      headers.merge(
          name,
          field.getValue().toString(),
          (first, next) -> name.equals("content-encoding") ? first + ", " + next : first);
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
    int bodyBytes = body.size() + chunk.readableBytes();
    if (bodyBytes > Limits.MAX_ABRIDGED_REPLY_BYTES || !tryReserveMemory(bodyBytes)) {
      finishIncompleteBody(bodyBytes);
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

  private boolean tryReserveMemory(int bodyBytes) {
    boolean isReserved = quota.tryResize(reservedBytes, bodyBytes);
    if (isReserved) {
      reservedBytes = bodyBytes;
    }
    return isReserved;
  }

  private boolean canHaveBody() {
    return !method.equals("HEAD") && statusCode != 204 && statusCode != 304;
  }

  // An undecodable body is omitted. No rule would match it, so a decline could pass as a success.
  private void finishBody(boolean isEndMarked, boolean hasClosureAlert) {
    String encoding = Ascii.toLowerCase(headers.getOrDefault("content-encoding", ""));
    if (!body.isEmpty() && COMPRESSED_ENCODINGS.contains(encoding)) {
      finishCompressedBody(encoding, isEndMarked);
    } else if (!isEndMarked && !CloseDelimitedBodies.isComplete(body, hasClosureAlert)) {
      finishTruncated();
    } else if (!body.isEmpty() && !IDENTITY_ENCODINGS.contains(encoding)) {
      finishWithoutBody();
    } else {
      finishWithBody(body);
    }
  }

  /** The gzip and zlib formats mark their own end. */
  private void finishCompressedBody(String encoding, boolean isEndMarked) {
    byte[] content;
    try (var input =
        encoding.equals(DEFLATE_ENCODING)
            ? new InflaterInputStream(body.newInput())
            : new GZIPInputStream(body.newInput())) {
      content = input.readNBytes(Limits.MAX_ABRIDGED_REPLY_BYTES + 1);
    } catch (IOException e) {
      if (e instanceof EOFException || !isEndMarked) {
        finishTruncated();
      } else {
        finishWithoutBody();
      }
      return;
    }
    if (content.length > Limits.MAX_ABRIDGED_REPLY_BYTES || !tryReserveMemory(content.length)) {
      finishIncompleteBody(content.length);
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
    quota.releaseReservation(reservedBytes);
    try {
      callback.accept(result);
    } catch (Throwable e) {
      // Propagating it would close the connection and lose the replies to the other calls on it.
      logger.error("The callback of a provider request failed", e);
    }
  }

  private void finishWithBody(ByteString content) {
    boolean isOverLimit = content.size() > Limits.MAX_PAYLOAD_BYTES;
    ByteString savedBody = isOverLimit ? AbridgedJson.abridgeDocument(content) : content;
    finishWithReply(
        new ProviderReply(statusCode, headers, savedBody, isOverLimit), /* truncated= */ false);
  }

  private void finishWithoutBody() {
    finishWithReply(
        new ProviderReply(statusCode, headers, ByteString.EMPTY, true), /* truncated= */ false);
  }

  private void finishTruncated() {
    finishIncompleteBody(body.size());
  }

  /** A body over the payload limit would not have been saved whole, so it is not truncated. */
  private void finishIncompleteBody(int bodyBytes) {
    finishWithReply(
        new ProviderReply(statusCode, headers, ByteString.EMPTY, true),
        /* truncated= */ bodyBytes <= Limits.MAX_PAYLOAD_BYTES);
  }

  private void finishWithReply(ProviderReply reply, boolean truncated) {
    finishWith(
        isEarlySuccess()
            ? new ExchangeResult.Unanswered("request_truncated")
            : new ExchangeResult.Replied(reply, truncated));
  }
}

package dev.baton.server.http.exchange;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import dev.baton.core.admission.WorkClass;
import dev.baton.server.config.Role;
import dev.baton.server.memory.MemoryBudget;
import dev.baton.server.security.Principal;
import io.vertx.core.Future;
import io.vertx.core.Handler;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpVersion;
import io.vertx.ext.web.RoutingContext;
import java.net.URLDecoder;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns endpoints into route handlers that authorize and admit a request before they read its body.
 */
public final class RequestPipeline {
  private static final Logger logger = LoggerFactory.getLogger(RequestPipeline.class);
  private static final long PUBLIC_BUDGET_BYTES = 16 << 20;
  private static final byte[] EMPTY_BODY = {};

  private final AccessControl access;
  private final ConnectionGuard connections;
  private final RequestAdmission admission;
  private final HttpLimits limits;
  private final Semaphore streamPermits;
  private final ResponseWriter writer;

  /** Has its own budget, so that clients without a token cannot use up that of the others. */
  private final ResponseWriter publicWriter;

  /** Serves one route. It refuses a request by throwing or failing with {@link ApiException}. */
  @FunctionalInterface
  public interface Endpoint {
    Future<ApiResponse> serveRequest(ApiRequest request);
  }

  public RequestPipeline(
      AccessControl access,
      ConnectionGuard connections,
      RequestAdmission admission,
      HttpLimits limits,
      ErrorCounters errorCounters) {
    this.access = access;
    this.connections = connections;
    this.admission = admission;
    this.limits = limits;
    this.streamPermits = new Semaphore(limits.maxEventStreamCount());
    this.writer =
        new ResponseWriter(
            new MemoryBudget(limits.maxBufferedBytes()),
            connections,
            limits.transferTimeout(),
            errorCounters);
    this.publicWriter =
        new ResponseWriter(
            new MemoryBudget(PUBLIC_BUDGET_BYTES),
            connections,
            limits.transferTimeout(),
            errorCounters);
  }

  /** Passes a request with a well-formed URI on to {@code router}. */
  public void admitRequest(HttpServerRequest request, Handler<HttpServerRequest> router) {
    connections.recordRequest(request.connection());
    if (!isPercentEncodedUtf8(String.valueOf(request.uri()))) {
      writer.sendProblem(
          request, ApiException.rejectRequest("The URI must be percent-encoded UTF-8"));
    } else if (mayBeUpgradedRead(request)) {
      // The JDK's HttpClient can hang on a large reply that directly follows the 101 of an h2c
      // upgrade. An answered ping shows that the client has switched protocols.
      request
          .connection()
          .ping(Buffer.buffer(new byte[Long.BYTES]))
          .onSuccess(_ -> router.handle(request));
    } else {
      router.handle(request);
    }
  }

  public Handler<RoutingContext> createHandler(
      Set<Role> roles, WorkClass workClass, Endpoint endpoint) {
    return context -> {
      HttpServerRequest request = context.request();
      Principal principal = access.authorizeRequest(request, roles);
      int shard = admission.findShard(workClass, context);
      long bodyBacklogMillis = connections.getBodyBacklogMillis(request.connection());
      ApiException refusal = admission.findRefusal(workClass, shard, bodyBacklogMillis);
      if (refusal != null) {
        if (admission.controller().isHttpCongested()) {
          connections.recordCongestion(request.connection());
        }
        Future<Void> written = writer.sendProblem(request, refusal);
        if (bodyBacklogMillis > 0) {
          // A reset without an error code stops the upload, and must follow the whole reply.
          written.onSuccess(_ -> request.response().reset());
        }
        return;
      }
      RequestMemory memory = writer.createMemory();
      request.response().closeHandler(_ -> memory.markAbandoned());
      callEndpoint(context, principal, memory, endpoint)
          .compose(response -> sendResponse(request, principal, memory, response))
          .onComplete(
              result -> {
                memory.release();
                admission.recordResult(workClass, shard, result.cause());
                if (result.failed()) {
                  sendFailure(request, result.cause());
                }
              });
    };
  }

  /** For a reply that holds no data of users, and so needs no token. */
  public Handler<RoutingContext> createPublicHandler(Supplier<ApiResponse.Complete> endpoint) {
    return context -> publicWriter.sendResponse(context.request(), endpoint.get());
  }

  /** For a handler that writes its own reply. */
  public Handler<RoutingContext> protectHandler(Set<Role> roles, Handler<RoutingContext> handler) {
    return context -> {
      access.authorizeRequest(context.request(), roles);
      handler.handle(context);
    };
  }

  /** For a handler that upgrades to a WebSocket, which stays open while its token is valid. */
  public Handler<RoutingContext> protectSession(Set<Role> roles, Handler<RoutingContext> handler) {
    return context -> {
      HttpServerRequest request = context.request();
      Principal principal = access.authorizeRequest(request, roles);
      if (!request.canUpgradeToWebSocket()) {
        throw ApiException.rejectRequest(request.path() + " requires a WebSocket upgrade");
      }
      connections.retainSession(
          request.connection(), access.createRevocationCheck(request, principal));
      handler.handle(context);
    };
  }

  /** Answers a request that the HTTP decoder has refused. */
  public void rejectMalformedRequest(HttpServerRequest request) {
    String cause = request.decoderResult().cause().getMessage();
    writer.sendProblem(request, ApiException.rejectRequest("Malformed HTTP request: " + cause));
    request.connection().close();
  }

  /** Answers a request for which a route handler has thrown, or that the router has refused. */
  public void handleFailure(RoutingContext context) {
    Throwable failure = context.failure();
    if (failure == null || context.statusCode() == 400) {
      String cause = failure == null ? "invalid request target" : failure.getMessage();
      failure = ApiException.rejectRequest("Malformed HTTP request: " + cause);
    }
    sendFailure(context.request(), failure);
  }

  private Future<ApiResponse> callEndpoint(
      RoutingContext context, Principal principal, RequestMemory memory, Endpoint endpoint) {
    if (context.request().method().equals(HttpMethod.GET)) {
      return endpoint.serveRequest(new ApiRequest(context, principal, EMPTY_BODY, memory));
    }
    Future<byte[]> receivedBody =
        new BodyReader(memory).readBody(context, limits.transferTimeout());
    connections.trackBody(context.request().connection(), receivedBody);
    return receivedBody
        .compose(
            body ->
                Offloading.processBody(
                    body.length,
                    () -> endpoint.serveRequest(new ApiRequest(context, principal, body, memory))))
        .compose(response -> response);
  }

  private Future<Void> sendResponse(
      HttpServerRequest request, Principal principal, RequestMemory memory, ApiResponse response) {
    return switch (response) {
      // A write fails only if the client is gone.
      case ApiResponse.Complete complete ->
          writer.sendResponse(request, memory, complete).otherwiseEmpty();
      case ApiResponse.Streamed stream ->
          sendStream(request, memory, stream, access.createRevocationCheck(request, principal));
    };
  }

  private Future<Void> sendStream(
      HttpServerRequest request,
      RequestMemory memory,
      ApiResponse.Streamed stream,
      BooleanSupplier isAuthorized) {
    if (stream.isOpenEnded() && !streamPermits.tryAcquire()) {
      throw new ApiException(
          ErrorCode.OVERLOADED,
          "The server has its limit of %d event streams".formatted(limits.maxEventStreamCount()));
    }
    ApiResponse.ChunkSink sink =
        chunk ->
            isAuthorized.getAsBoolean()
                ? writer.sendChunk(request, memory, stream.contentType(), chunk)
                : Future.failedFuture(
                    new ApiException(ErrorCode.UNAUTHENTICATED, "The token was revoked"));
    return Future.succeededFuture(sink)
        .compose(stream.producer())
        .andThen(_ -> streamPermits.release(stream.isOpenEnded() ? 1 : 0))
        .onSuccess(_ -> writer.endStream(request, stream.contentType()))
        .recover(
            failure -> {
              if (stream.isOpenEnded() || !request.response().headWritten()) {
                return Future.failedFuture(failure);
              }
              logUnexpectedFailure(request, failure);
              writer.abortStream(request);
              return Future.succeededFuture();
            });
  }

  private void sendFailure(HttpServerRequest request, Throwable failure) {
    logUnexpectedFailure(request, failure);
    writer.sendProblem(
        request,
        failure instanceof ApiException problem
            ? problem
            : new ApiException(ErrorCode.INTERNAL_ERROR, "The server's log has the cause"));
  }

  private static void logUnexpectedFailure(HttpServerRequest request, Throwable failure) {
    if (!(failure instanceof ApiException) && !request.response().closed()) {
      logger.error("Request failed: method={} path={}", request.method(), request.path(), failure);
    }
  }

  private static boolean mayBeUpgradedRead(HttpServerRequest request) {
    return request.version() == HttpVersion.HTTP_2
        && request.streamId() == 1
        && !request.isSSL()
        && request.method().equals(HttpMethod.GET);
  }

  /** The router would replace malformed bytes, so that different IDs would name one task. */
  private static boolean isPercentEncodedUtf8(String uri) {
    try {
      return CharMatcher.ascii().matchesAllOf(uri)
          && (uri.indexOf('%') < 0
              || Utf8.isWellFormed(URLDecoder.decode(uri, ISO_8859_1).getBytes(ISO_8859_1)));
    } catch (IllegalArgumentException e) {
      return false;
    }
  }
}

package dev.baton.replica.raft;

import com.alipay.sofa.jraft.rpc.Connection;
import com.alipay.sofa.jraft.rpc.RpcContext;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.google.protobuf.Message;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Turns a response that the library returns or sends later into a future. An error fails it. */
final class ResponseCollector<R extends Message> implements RpcContext {
  private final Class<R> responseType;
  private final CompletableFuture<R> future = new CompletableFuture<>();

  private ResponseCollector(Class<R> responseType) {
    this.responseType = responseType;
  }

  /** Calls {@code handler}, which returns the response, or null if it passes it to the closure. */
  static <R extends Message> CompletableFuture<R> collectResponse(
      Class<R> responseType,
      Executor executor,
      Function<RpcRequestClosure, @Nullable Message> handler) {
    var collector = new ResponseCollector<>(responseType);
    executor.execute(
        () -> {
          try {
            Message response = handler.apply(new RpcRequestClosure(collector));
            if (response != null) {
              collector.sendResponse(response);
            }
          } catch (RuntimeException e) {
            collector.future.completeExceptionally(e);
          }
        });
    return collector.future;
  }

  @Override
  public void sendResponse(Object response) {
    if (response instanceof ErrorResponse error) {
      future.completeExceptionally(new IOException(error.getErrorMsg()));
    } else {
      future.complete(responseType.cast(response));
    }
  }

  @Override
  public Connection getConnection() {
    throw new UnsupportedOperationException("PeerTransport does not expose connections");
  }

  @Override
  public String getRemoteAddress() {
    throw new UnsupportedOperationException("PeerTransport does not expose addresses");
  }
}

package dev.baton.transport;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.baton.transport.PeerTransport.Handler;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** This server's request handlers, by service ID. */
final class ServiceRegistry {
  private final AtomicReferenceArray<Handler> handlers = new AtomicReferenceArray<>(1 << Byte.SIZE);

  void registerHandler(int serviceId, Handler handler) {
    checkState(
        handlers.compareAndSet(serviceId, null, handler),
        "serviceId=%s already has a handler",
        serviceId);
  }

  /** Reports every failure through the future. */
  CompletableFuture<ByteString> dispatchRequest(
      String senderName, int serviceId, ByteString request) {
    Handler handler = handlers.get(serviceId);
    if (handler == null) {
      return CompletableFuture.failedFuture(
          new IOException("No handler for serviceId=" + serviceId));
    }
    try {
      return handler.handleRequest(senderName, request);
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }
}

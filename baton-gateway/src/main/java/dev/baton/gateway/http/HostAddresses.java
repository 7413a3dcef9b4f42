package dev.baton.gateway.http;

import com.google.common.base.Throwables;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The addresses of an endpoint's host. It is confined to its event loop. */
final class HostAddresses {
  private final EventLoop eventLoop;
  private final Endpoint endpoint;
  private List<InetAddress> addresses = List.of();
  private @Nullable InetAddress preferredAddress;
  private @Nullable Future<List<InetAddress>> lookup;

  HostAddresses(EventLoop eventLoop, Endpoint endpoint) {
    this.eventLoop = eventLoop;
    this.endpoint = endpoint;
  }

  /** Starts a lookup, or returns the one in progress. */
  Future<List<InetAddress>> resolveHost() {
    if (lookup == null || lookup.isDone()) {
      Promise<List<InetAddress>> promise = eventLoop.newPromise();
      lookup = promise;
      // thenCompose turns an Error, such as a failed thread creation, into a failed lookup.
      var _ =
          CompletableFuture.completedFuture(endpoint.getSocketHost())
              .thenCompose(endpoint.resolver()::resolveHost)
              .whenCompleteAsync(
                  (resolved, failure) -> {
                    if (failure == null) {
                      addresses = resolved;
                      promise.setSuccess(getKnownAddresses());
                    } else {
                      promise.setFailure(Throwables.getRootCause(failure));
                    }
                  },
                  eventLoop);
    }
    return lookup;
  }

  /** Returns the latest successful lookup's addresses, with the preferred one first. */
  List<InetAddress> getKnownAddresses() {
    return addresses.stream()
        .sorted(Comparator.comparing(address -> !address.equals(preferredAddress)))
        .toList();
  }

  boolean containsAddress(InetAddress address) {
    return addresses.contains(address);
  }

  void preferAddress(InetAddress address) {
    preferredAddress = address;
  }
}

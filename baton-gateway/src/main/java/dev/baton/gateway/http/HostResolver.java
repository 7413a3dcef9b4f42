package dev.baton.gateway.http;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Resolves host names without blocking. */
public interface HostResolver {
  /** The JDK caches its answers, by default for 30 s. */
  HostResolver SYSTEM = createSystemResolver();

  /** The result has at least one address, in order of preference. */
  CompletableFuture<List<InetAddress>> resolveHost(String host);

  private static HostResolver createSystemResolver() {
    // The system resolver blocks in native code, which would pin a virtual thread's carrier.
    Executor threads =
        Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("baton-resolver-", 0).factory());
    return host ->
        CompletableFuture.supplyAsync(
            () -> {
              try {
                return List.of(InetAddress.getAllByName(host));
              } catch (UnknownHostException e) {
                throw new CompletionException(e);
              }
            },
            threads);
  }
}

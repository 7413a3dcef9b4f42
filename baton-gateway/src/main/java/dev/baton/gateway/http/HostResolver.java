package dev.baton.gateway.http;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
<<<<<<< HEAD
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
||||||| 866e7f8
=======

/** Resolves host names. It may block. */
public interface HostResolver {
  /** The JDK caches its answers, by default for 30 s. */
  HostResolver SYSTEM = host -> List.of(InetAddress.getAllByName(host));

  /** Returns at least one address, in order of preference. */
  List<InetAddress> resolveHost(String host) throws UnknownHostException;
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
}

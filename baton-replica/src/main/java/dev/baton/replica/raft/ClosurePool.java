package dev.baton.replica.raft;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;

/**
 * Runs each of a node's callbacks on a new virtual thread. The library accepts only a {@link
 * ThreadPoolExecutor} for them.
 */
final class ClosurePool extends ThreadPoolExecutor {
  private volatile ThreadFactory closureThreads = Thread.ofVirtual().factory();

  ClosurePool() {
    super(0, 1, 0, SECONDS, new SynchronousQueue<>());
  }

  /** Must precede the node's shutdown, whose callback spins and would occupy a carrier thread. */
  void switchToPlatformThreads() {
    closureThreads = Thread.ofPlatform().name("raft-shutdown").daemon().factory();
  }

  @Override
  public void execute(Runnable closure) {
    closureThreads.newThread(closure).start();
  }
}

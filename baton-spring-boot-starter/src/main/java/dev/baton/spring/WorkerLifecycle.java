package dev.baton.spring;

import dev.baton.sdk.BatonWorker;
import org.jspecify.annotations.Nullable;
import org.springframework.context.SmartLifecycle;

/**
 * Starts the worker once all beans are ready, and drains it before any is destroyed, so that local
 * steps keep their data sources.
 */
final class WorkerLifecycle implements SmartLifecycle {
  /** Is told of each worker, because a context can be stopped and started again. */
  interface Listener {
    void onStarted(BatonWorker worker);

    void onStopped();
  }

  private final BatonWorker.@Nullable Builder builder;
  private final Iterable<Listener> listeners;
  private volatile @Nullable BatonWorker worker;

  /** {@code builder} is null if the application runs no worker. */
  WorkerLifecycle(BatonWorker.@Nullable Builder builder, Iterable<Listener> listeners) {
    this.builder = builder;
    this.listeners = listeners;
  }

  boolean isWorkerConfigured() {
    return builder != null;
  }

  int getSessionCount() {
    BatonWorker current = worker;
    return current == null ? 0 : current.getSessionCount();
  }

  @Override
  public void start() {
    if (builder != null) {
      BatonWorker started = builder.start();
      worker = started;
      listeners.forEach(listener -> listener.onStarted(started));
    }
  }

  @Override
  public void stop() {
    BatonWorker current = worker;
    if (current != null) {
      worker = null;
      current.close();
      listeners.forEach(Listener::onStopped);
    }
  }

  @Override
  public boolean isRunning() {
    return worker != null;
  }
}

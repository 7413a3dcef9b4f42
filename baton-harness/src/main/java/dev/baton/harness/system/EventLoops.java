package dev.baton.harness.system;

import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;

/** Creates the harness's Vert.x instances. */
public final class EventLoops {
  private EventLoops() {}

  public static Vertx createVertx(int eventLoopCount) {
    var options = new VertxOptions().setEventLoopPoolSize(eventLoopCount);
    // The resolver's cache directory would outlive a process that is killed.
    options.getFileSystemOptions().setClassPathResolvingEnabled(false);
    return Vertx.vertx(options);
  }
}

package dev.baton.harness.system;

import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/** Closes resources in reverse order, at the end of a try block or when the JVM shuts down. */
public final class ResourceScope implements AutoCloseable {
  private final Deque<AutoCloseable> resources = new ConcurrentLinkedDeque<>();

  public ResourceScope() {
    Runtime.getRuntime().addShutdownHook(new Thread(this::close, "resource-scope"));
  }

  public <T extends AutoCloseable> T register(T resource) {
    resources.push(resource);
    return resource;
  }

  /** Registers a resource that is closed after all the others. */
  public void registerLast(AutoCloseable resource) {
    resources.addLast(resource);
  }

  @Override
  public synchronized void close() {
    for (AutoCloseable resource = resources.poll(); resource != null; resource = resources.poll()) {
      try {
        resource.close();
      } catch (Exception failure) {
        System.err.println("Cleanup failed: " + failure);
      }
    }
  }
}

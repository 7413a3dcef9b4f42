package dev.baton.cli;

/** Sizes the scheduler of virtual threads, before its first use. */
final class CarrierThreads {
  private CarrierThreads() {}

  /**
   * For virtual threads that run briefly: resuming one costs a system call whenever a carrier
   * thread is idle.
   */
  static void limitCount(int coresPerCarrier) {
    int carrierCount = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), coresPerCarrier);
    System.getProperties()
        .putIfAbsent("jdk.virtualThreadScheduler.parallelism", Integer.toString(carrierCount));
  }
}

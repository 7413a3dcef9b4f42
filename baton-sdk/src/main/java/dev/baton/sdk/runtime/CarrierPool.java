package dev.baton.sdk.runtime;

import java.lang.management.ManagementFactory;
import javax.management.Attribute;
import javax.management.JMException;
import javax.management.MBeanServer;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Resizes the JVM's virtual thread scheduler. Virtual threads are not preempted, so a few spinning
 * tasks would otherwise occupy every carrier thread. The MBean exists from Java 24.
 */
final class CarrierPool {
  private static final Logger logger = LoggerFactory.getLogger(CarrierPool.class);
  private static final String SCHEDULER_NAME = "jdk.management:type=VirtualThreadScheduler";
  private static final String PARALLELISM = "Parallelism";
  private static final int MAX_EXTRA_CARRIER_COUNT = 128;

  private int extraCarrierCount;

  /** Keeps one additional carrier thread for each that task code occupies. */
  void replaceOccupiedCarriers(int occupiedCount) {
    int change = Math.min(occupiedCount, MAX_EXTRA_CARRIER_COUNT) - extraCarrierCount;
    if (change != 0) {
      extraCarrierCount += change;
      changeParallelism(change);
    }
  }

  /** Static, because all workers in a JVM share the scheduler. */
  private static synchronized void changeParallelism(int change) {
    try {
      MBeanServer server = ManagementFactory.getPlatformMBeanServer();
      var name = new ObjectName(SCHEDULER_NAME);
      server.setAttribute(
          name, new Attribute(PARALLELISM, (int) server.getAttribute(name, PARALLELISM) + change));
      // The scheduler starts a carrier thread only when work is submitted.
      Thread.startVirtualThread(() -> {});
    } catch (JMException e) {
      logger.warn(
          "Cannot replace a carrier thread that task code occupies; this requires Java 24: {}",
          e.toString());
    }
  }
}

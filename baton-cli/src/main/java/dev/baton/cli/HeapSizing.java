package dev.baton.cli;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;
import java.util.stream.Stream;

/** Sets the JVM's policy for resizing the heap. */
final class HeapSizing {
  private static final String MIN_FREE_OPTION = "MinHeapFreeRatio";
  private static final String MAX_FREE_OPTION = "MaxHeapFreeRatio";

  private HeapSizing() {}

  /**
   * Keeps the heap near the size of the live data, unless the user has set either option. G1 starts
   * to mark when the heap is nearly full, and by default then adds 40% of free space, so every
   * cycle grows the heap until it reaches its limit.
   */
  static void limitFreeSpace() {
    var options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    if (Stream.of(MIN_FREE_OPTION, MAX_FREE_OPTION)
        .allMatch(name -> options.getVMOption(name).getOrigin() == VMOption.Origin.DEFAULT)) {
      options.setVMOption(MIN_FREE_OPTION, "10");
      options.setVMOption(MAX_FREE_OPTION, "25");
    }
  }
}

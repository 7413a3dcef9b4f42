package dev.baton.core.leader;

import dev.baton.core.port.PeerSampler;
import dev.baton.core.port.ShardEnvironment;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** Combines the regions' wall clocks, so that one wrong clock has no effect. */
final class WallClocks {
  private WallClocks() {}

  /** Returns a sample of this server's clock, and of each other region's that answers. */
  static List<PeerSampler.ClockSample> listSamples(
      String localRegion, ShardEnvironment environment) {
    List<PeerSampler.ClockSample> samples = new ArrayList<>(environment.peers().getClockSamples());
    long wallMillis = environment.wallClock().millis();
    // The upper bound covers the truncation of wallMillis.
    samples.add(new PeerSampler.ClockSample(localRegion, wallMillis, wallMillis + 1));
    return samples;
  }

  /** Of two or three values, returns the highest one that two have reached. */
  static long computeLowMedian(LongStream values) {
    long[] sorted = values.sorted().toArray();
    return sorted[(sorted.length - 1) / 2];
  }

  /** Of two or three values, returns the lowest one that two do not exceed. */
  static long computeHighMedian(LongStream values) {
    return -computeLowMedian(values.map(value -> -value));
  }
}

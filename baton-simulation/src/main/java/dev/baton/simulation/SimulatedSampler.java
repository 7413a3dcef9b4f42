package dev.baton.simulation;

import dev.baton.core.port.PeerSampler;
import java.util.ArrayList;
import java.util.List;

/** Samples the wall clocks of the other regions that are running and connected. */
record SimulatedSampler(Cluster cluster, int localRegion) implements PeerSampler {
  private static final int ONE_WAY_DELAY_MILLIS = 20;

  @Override
  public List<PeerSampler.ClockSample> getClockSamples() {
    List<PeerSampler.ClockSample> samples = new ArrayList<>();
    for (int region : Network.getPeers(localRegion)) {
      Machine machine = cluster.listVoters().get(region);
      if (!machine.getServer().thread.isStopped() && !cluster.network.isCut(region, localRegion)) {
        long wallMillis = machine.getWallTime().toEpochMilli();
        samples.add(
            new PeerSampler.ClockSample(
                String.valueOf(region),
                wallMillis - ONE_WAY_DELAY_MILLIS,
                wallMillis + ONE_WAY_DELAY_MILLIS));
      }
    }
    return samples;
  }
}

package dev.baton.simulation;

import dev.baton.simulation.raft.Scheduler;
import dev.baton.simulation.raft.SimulatedCluster;
import dev.baton.simulation.raft.SimulatedServer;
import java.util.List;

/** The links between regions, which lose, repeat and reorder messages and can be cut one way. */
final class Network {
  static final int REGION_COUNT = 3;

  private final long[][] cutUntilMillis = new long[REGION_COUNT][REGION_COUNT];
  private final SimulatedCluster raft;
  private final Scheduler scheduler;
  private double faultProbability;

  Network(SimulatedCluster raft) {
    this.raft = raft;
    scheduler = raft.scheduler;
  }

  static List<Integer> getPeers(int region) {
    return List.of((region + 1) % REGION_COUNT, (region + 2) % REGION_COUNT);
  }

  /** Sets the probability of each of loss, duplication and a long delay. */
  void setFaultProbability(double faultProbability) {
    this.faultProbability = faultProbability;
  }

  /** Also cuts the links of the Raft servers, which have further faults of their own. */
  void cutLink(int source, int destination, long durationMillis) {
    for (SimulatedServer sender : raft.servers) {
      for (SimulatedServer recipient : raft.servers) {
        if (sender.id % REGION_COUNT == source && recipient.id % REGION_COUNT == destination) {
          scheduler.scheduleTask(durationMillis, raft.network.cutLink(sender, recipient));
        }
      }
    }
    cutUntilMillis[source][destination] =
        Math.max(cutUntilMillis[source][destination], scheduler.getNowMillis() + durationMillis);
  }

  boolean isCut(int source, int destination) {
    return scheduler.getNowMillis() < cutUntilMillis[source][destination];
  }

  /** Returns the time until which nothing that {@code region} sends reaches another region. */
  long getIsolationEndMillis(int region) {
    return getPeers(region).stream()
        .mapToLong(peer -> cutUntilMillis[region][peer])
        .min()
        .orElseThrow();
  }

  void sendMessage(int source, int destination, Runnable delivery) {
    if (isCut(source, destination) || scheduler.drawBoolean(faultProbability)) {
      return;
    }
    do {
      scheduler.scheduleTask(
          scheduler.drawInt(20, scheduler.drawBoolean(faultProbability) ? 3_000 : 40), delivery);
    } while (scheduler.drawBoolean(faultProbability));
  }
}

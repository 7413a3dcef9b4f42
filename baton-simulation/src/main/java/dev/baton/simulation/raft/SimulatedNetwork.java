package dev.baton.simulation.raft;

import dev.baton.raft.Envelope;
import dev.baton.raft.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Delays, loses, duplicates and reorders envelopes. Each direction of a link can be cut. */
public final class SimulatedNetwork {
  static final int MAX_LONG_DELAY_MILLIS = 3_000;
  private static final int RETRANSMISSION_TIMEOUT_MILLIS = 200;

  /** Sees each envelope as it leaves. */
  Consumer<Envelope> observer = _ -> {};

  public final int[][] delayMillis;
  int jitterMillis;
  double lossProbability;
  double duplicationProbability;
  double longDelayProbability;

  /** A cut also drops the envelopes that were sent before it. */
  boolean dropsInTransit;

  /** As on TCP: envelopes keep their order, and a lost one delays those behind it. */
  boolean isOrdered;

  private final SimulatedCluster cluster;
  private final SplittableRandom random;
  private final int[][] cutCounts;
  private final long[][] lastArrivalMillis;
  private final long[][] lastConnectedMillis;
  private final List<MessageHold> holds = new ArrayList<>();
  private final List<MessageDrop> drops = new ArrayList<>();

  private record MessageDrop(
      SimulatedServer sender, BiPredicate<SimulatedServer, Message> filter) {}

  /** Withholds some of a server's messages while its heartbeats pass. */
  private record MessageHold(
      SimulatedServer sender,
      BiPredicate<SimulatedServer, Message> filter,
      List<Runnable> deliveries) {}

  SimulatedNetwork(SimulatedCluster cluster, int serverCount) {
    this.cluster = cluster;
    random = cluster.random;
    delayMillis = new int[serverCount][serverCount];
    cutCounts = new int[serverCount][serverCount];
    lastArrivalMillis = new long[serverCount][serverCount];
    lastConnectedMillis = new long[serverCount][serverCount];
    for (int i = 0; i < serverCount; i++) {
      for (int j = 0; j < i; j++) {
        // The first three servers have round trips of 40, 60 and 80 ms.
        delayMillis[i][j] = 20 + 10 * ((i + j - 1) % 3);
        delayMillis[j][i] = delayMillis[i][j];
      }
    }
  }

  /**
   * Drops what {@code sender} sends to {@code recipient}, and returns the action that ends that.
   */
  public Runnable cutLink(SimulatedServer sender, SimulatedServer recipient) {
    if (cutCounts[sender.id][recipient.id]++ == 0) {
      recordConnection(sender, recipient);
    }
    return () -> cutCounts[sender.id][recipient.id]--;
  }

  /** Cuts every link between {@code side} and the other servers. */
  public Runnable partitionServers(List<SimulatedServer> side) {
    var repairs = new ArrayList<Runnable>();
    for (SimulatedServer inside : side) {
      for (SimulatedServer outside : cluster.servers) {
        if (!side.contains(outside)) {
          repairs.add(cutLink(inside, outside));
          repairs.add(cutLink(outside, inside));
        }
      }
    }
    return () -> repairs.forEach(Runnable::run);
  }

  Runnable isolateServer(SimulatedServer server) {
    return partitionServers(List.of(server));
  }

  /** Withholds the messages that match {@code filter}. The returned action delivers them. */
  Runnable holdMessages(SimulatedServer sender, BiPredicate<SimulatedServer, Message> filter) {
    var hold = new MessageHold(sender, filter, new ArrayList<>());
    holds.add(hold);
    return () -> {
      holds.remove(hold);
      hold.deliveries()
          .forEach(delivery -> cluster.scheduler.scheduleTask(random.nextInt(20), delivery));
    };
  }

  /** Drops the messages that match {@code filter}, and returns the action that ends that. */
  Runnable dropMessages(SimulatedServer sender, BiPredicate<SimulatedServer, Message> filter) {
    var drop = new MessageDrop(sender, filter);
    drops.add(drop);
    return () -> drops.remove(drop);
  }

  public boolean isConnected(SimulatedServer sender, SimulatedServer recipient) {
    return cutCounts[sender.id][recipient.id] == 0;
  }

  /** Returns whether anything that {@code sender} has sent since {@code startMillis} can arrive. */
  public boolean wasConnected(SimulatedServer sender, SimulatedServer recipient, long startMillis) {
    return isConnected(sender, recipient)
        || lastConnectedMillis[sender.id][recipient.id] >= startMillis;
  }

  void sendEnvelope(SimulatedServer sender, Envelope sentEnvelope) {
    observer.accept(sentEnvelope);
    SimulatedServer recipient = cluster.getServer(sentEnvelope.recipientName());
    Envelope envelope = applyDrops(sender, recipient, sentEnvelope);
    for (MessageHold hold : holds) {
      if (hold.sender().equals(sender)
          && envelope.messages().stream()
              .anyMatch(message -> hold.filter().test(recipient, message))) {
        // A held envelope also passes a cut.
        recordConnection(sender, recipient);
        hold.deliveries().add(() -> recipient.receiveEnvelope(envelope));
        transmitEnvelope(sender, recipient, removeMessages(envelope, _ -> true));
        return;
      }
    }
    transmitEnvelope(sender, recipient, envelope);
  }

  private Envelope applyDrops(
      SimulatedServer sender, SimulatedServer recipient, Envelope envelope) {
    Envelope result = envelope;
    for (MessageDrop drop : drops) {
      if (drop.sender().equals(sender)) {
        result = removeMessages(result, message -> drop.filter().test(recipient, message));
      }
    }
    return result;
  }

  private static Envelope removeMessages(Envelope envelope, Predicate<Message> filter) {
    return new Envelope(
        envelope.senderName(),
        envelope.recipientName(),
        envelope.incarnation(),
        envelope.sequence(),
        envelope.echoedSequence(),
        envelope.claims(),
        envelope.echoedClaimsVersion(),
        envelope.messages().stream().filter(filter.negate()).toList());
  }

  private void recordConnection(SimulatedServer sender, SimulatedServer recipient) {
    lastConnectedMillis[sender.id][recipient.id] = cluster.scheduler.getNowMillis();
  }

  private void transmitEnvelope(
      SimulatedServer sender, SimulatedServer recipient, Envelope envelope) {
    sendMessage(sender, recipient, () -> recipient.receiveEnvelope(envelope));
  }

  /** Runs {@code delivery} each time that the message arrives. */
  public void sendMessage(SimulatedServer sender, SimulatedServer recipient, Runnable delivery) {
    boolean isLost = random.nextDouble() < lossProbability;
    if (!isConnected(sender, recipient) || (isLost && !isOrdered)) {
      return;
    }
    int oneWayMillis = delayMillis[sender.id][recipient.id];
    long transitMillis = (long) oneWayMillis + random.nextInt(jitterMillis + 1);
    if (isOrdered) {
      // Later envelopes trigger a fast retransmission, unless that is lost too.
      for (int attempt = 0; isLost; attempt++) {
        transitMillis +=
            attempt == 0
                ? 2L * oneWayMillis + cluster.options.heartbeatIntervalMillis()
                : (2L * oneWayMillis + RETRANSMISSION_TIMEOUT_MILLIS) << (attempt - 1);
        isLost = random.nextDouble() < lossProbability;
      }
      long nowMillis = cluster.scheduler.getNowMillis();
      transitMillis =
          Math.max(transitMillis, lastArrivalMillis[sender.id][recipient.id] - nowMillis);
      lastArrivalMillis[sender.id][recipient.id] = nowMillis + transitMillis;
    } else if (random.nextDouble() < longDelayProbability) {
      transitMillis += random.nextInt(MAX_LONG_DELAY_MILLIS);
    }
    cluster.scheduler.scheduleTask(
        transitMillis,
        () -> {
          if (!dropsInTransit || isConnected(sender, recipient)) {
            delivery.run();
          }
        });
    if (random.nextDouble() < duplicationProbability) {
      cluster.scheduler.scheduleTask(random.nextInt(MAX_LONG_DELAY_MILLIS), delivery);
    }
  }
}

package dev.baton.gateway.limit;

import static dev.baton.gateway.limit.RateCoordinatorClient.COORDINATOR_COUNT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.baton.core.port.MonotonicClock;
import dev.baton.core.port.SendPermit;
import dev.baton.protocol.RateShareGrant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Servers in three regions with real shares and coordinators, unrelated clocks and a seeded
 * network, in steps of 1 ms.
 */
final class SimulatedRateCluster {
  static final int SERVER_COUNT = 3;

  private static final int PROBE_INTERVAL_MILLIS = 100;
  private static final int[][] ONE_WAY_MILLIS = {{0, 20, 40}, {20, 0, 30}, {40, 30, 0}};

  private record Event(long atMillis, Runnable action) {}

  final class Server {
    final List<RateCoordinator> coordinators;
    final List<Long> sentAtMillis = new ArrayList<>();
    int backlogCount;

    /** The server that this one takes for each coordinator. */
    final int[] coordinatorServers = new int[COORDINATOR_COUNT];

    boolean paused;
    private final RateShare share;
    private final Deque<RateShare.Ticket> tickets = new ArrayDeque<>();
    private final List<RateShare.Ticket> answeredTickets = new ArrayList<>();
    private final NavigableMap<Integer, RateShare.Ticket> unconfirmedTickets = new TreeMap<>();
    private int streamCount;
    private boolean needsProbe;

    private Server(int index) {
      long offsetNanos = random.nextLong();
      MonotonicClock clock = () -> offsetNanos + MILLISECONDS.toNanos(nowMillis);
      coordinators =
          Stream.generate(() -> new RateCoordinator(clock)).limit(COORDINATOR_COUNT).toList();
      share =
          new RateShare(
              "queries",
              index,
              clock,
              (request, callback) -> {
                int coordinatorIndex = request.getCoordinatorIndex();
                int targetIndex = coordinatorServers[coordinatorIndex];
                sendMessage(
                    index,
                    targetIndex,
                    () -> {
                      RateShareGrant grant =
                          getServer(targetIndex)
                              .coordinators
                              .get(coordinatorIndex)
                              .grantShare(request);
                      if (grant != null) {
                        sendMessage(targetIndex, index, () -> callback.accept(grant));
                      }
                    });
              });
    }

    private void runStep() {
      answeredTickets.forEach(RateShare.Ticket::finishRequest);
      answeredTickets.clear();
      if (nowMillis % ClusterRateLimits.RENEWAL_INTERVAL_MILLIS == 0) {
        coordinators.forEach(RateCoordinator::detectPause);
        share.renewLeases();
      }
      while (backlogCount > 0) {
        RateShare.Ticket ticket = share.tryIssueTicket(nowMillis + "/" + backlogCount, limit);
        if (ticket == null) {
          break;
        }
        tickets.add(ticket);
        backlogCount--;
      }
      // The sender polls held requests at about this interval.
      while (nowMillis % 4 == 0
          && !tickets.isEmpty()
          && tickets.getFirst().tryConsume(() -> SendPermit.Decision.SEND)
              == SendPermit.Decision.SEND) {
        sentAtMillis.add(nowMillis);
        RateShare.Ticket ticket = tickets.removeFirst();
        if (isHttp2) {
          needsProbe |= ticket.awaitArrival();
          unconfirmedTickets.put(++streamCount, ticket);
        }
        int streamId = streamCount;
        deliverToProvider(
            () -> {
              confirmArrivals(streamId);
              answeredTickets.add(ticket);
            });
      }
      if (needsProbe && nowMillis % PROBE_INTERVAL_MILLIS == 0) {
        needsProbe = false;
        int streamId = streamCount;
        long readAtMillis = Math.max(nowMillis, providerPausedUntilMillis);
        events.add(new Event(readAtMillis + 1, () -> confirmArrivals(streamId)));
      }
    }

    private void confirmArrivals(int lastStreamId) {
      var confirmed = unconfirmedTickets.headMap(lastStreamId, true).values();
      confirmed.forEach(ticket -> ticket.confirmArrival(0));
      confirmed.clear();
    }
  }

  /** Each server has one connection, which confirms arrivals. */
  boolean isHttp2;

  int maxJitterMillis = 10;
  double lossProbability;
  int medianLatencyMillis;
  int everyFourthReplyDelayMillis;
  long providerPausedUntilMillis;
  long nowMillis;
  private final int limit;
  private final Random random;
  private final List<Server> servers;
  private final List<Long> arrivedAtMillis = new ArrayList<>();
  private final Queue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::atMillis));

  /** Each server is the coordinator with its index, and has finished its recovery period. */
  SimulatedRateCluster(int limit, long seed) {
    this(limit, seed, SERVER_COUNT);
  }

  SimulatedRateCluster(int limit, long seed, int serverCount) {
    this.limit = limit;
    random = new Random(seed);
    servers = IntStream.range(0, serverCount).mapToObj(Server::new).toList();
    for (int index = 0; index < COORDINATOR_COUNT; index++) {
      startCoordinator(index, index);
    }
    advanceTime(3_000);
  }

  Server getServer(int index) {
    return servers.get(index);
  }

  /** Returns the number of requests that were sent meanwhile. */
  int advanceTime(int durationMillis) {
    int initialCount = arrivedAtMillis.size();
    for (int step = 0; step < durationMillis; step++) {
      nowMillis++;
      while (!events.isEmpty() && events.peek().atMillis() <= nowMillis) {
        events.remove().action().run();
      }
      for (Server server : servers) {
        if (!server.paused) {
          server.runStep();
        }
      }
    }
    return arrivedAtMillis.size() - initialCount;
  }

  /** Only the running servers learn of it. */
  void startCoordinator(int coordinatorIndex, int serverIndex) {
    getServer(serverIndex).coordinators.get(coordinatorIndex).startCoordination();
    servers.stream()
        .filter(server -> !server.paused)
        .forEach(server -> server.coordinatorServers[coordinatorIndex] = serverIndex);
  }

  /** The previous coordinator keeps serving itself for the longest allowed overlap. */
  void moveCoordinator(int coordinatorIndex, int newServerIndex) {
    int oldServerIndex = getServer(newServerIndex).coordinatorServers[coordinatorIndex];
    Server oldServer = getServer(oldServerIndex);
    startCoordinator(coordinatorIndex, newServerIndex);
    oldServer.coordinatorServers[coordinatorIndex] = oldServerIndex;
    advanceTime((int) TimeUnit.NANOSECONDS.toMillis(RateCoordinator.MAX_OVERLAP_NANOS));
    oldServer.coordinators.get(coordinatorIndex).stopCoordination();
    oldServer.coordinatorServers[coordinatorIndex] = newServerIndex;
  }

  int getMaxCountInOneSecond() {
    int maxCount = 0;
    int firstIndex = 0;
    for (int lastIndex = 0; lastIndex < arrivedAtMillis.size(); lastIndex++) {
      while (arrivedAtMillis.get(lastIndex) - arrivedAtMillis.get(firstIndex) > 1_000) {
        firstIndex++;
      }
      maxCount = Math.max(maxCount, lastIndex - firstIndex + 1);
    }
    return maxCount;
  }

  private void deliverToProvider(Runnable replyListener) {
    long arrivalMillis = Math.max(nowMillis, providerPausedUntilMillis);
    arrivedAtMillis.add(arrivalMillis);
    long latencyMillis =
        medianLatencyMillis == 0
            ? 0
            : Math.round(medianLatencyMillis * Math.exp(random.nextGaussian(0, 0.8)));
    if (arrivedAtMillis.size() % 4 == 0) {
      latencyMillis += everyFourthReplyDelayMillis;
    }
    events.add(new Event(arrivalMillis + latencyMillis + 1, replyListener));
  }

  private void sendMessage(int sourceIndex, int targetIndex, Runnable delivery) {
    if (random.nextDouble() >= lossProbability && !getServer(targetIndex).paused) {
      long delayMillis =
          ONE_WAY_MILLIS[sourceIndex % 3][targetIndex % 3] + random.nextLong(maxJitterMillis + 1);
      events.add(new Event(nowMillis + delayMillis, delivery));
    }
  }
}

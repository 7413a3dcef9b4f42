package dev.baton.core.port;

import dev.baton.protocol.SampleReply;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** The latest sample of each server's wall clock and {@link DiskProof}. Methods are thread-safe. */
public final class ServerSampleTable {
  private static final long SAMPLING_INTERVAL_MILLIS = 1_000;
  private static final long MAX_PROOF_AGE_MILLIS = 5_000;

  /** The peer read its clock between the two times, which are on this process's monotonic clock. */
  private record Sample(SampleReply reply, long sentAtMillis, long receivedAtMillis) {}

  private final Map<String, Sample> samples = new ConcurrentHashMap<>();
  private final String nodeName;
  private final DiskProof diskProof;
  private final MonotonicClock monotonicClock;
  private final InstantSource wallClock;

  public ServerSampleTable(
      String nodeName,
      DiskProof diskProof,
      MonotonicClock monotonicClock,
      InstantSource wallClock) {
    this.nodeName = nodeName;
    this.diskProof = diskProof;
    this.monotonicClock = monotonicClock;
    this.wallClock = wallClock;
  }

  /** Answers another server's request. */
  public SampleReply buildReply() {
    return SampleReply.newBuilder()
        .setWallMillis(wallClock.millis())
        .setMarkerId(diskProof.markerId())
        .setDiskConfirmed(diskProof.confirmed())
        .build();
  }

  public boolean isSampleDue(String peerName) {
    Sample last = samples.get(peerName);
    return !peerName.equals(nodeName)
        && (last == null
            || monotonicClock.getMillis() - last.sentAtMillis() >= SAMPLING_INTERVAL_MILLIS);
  }

  /** Must precede the request to {@code peerName}. Returns the receiver of its reply. */
  public Consumer<SampleReply> startRequest(String peerName) {
    long sentAtMillis = monotonicClock.getMillis();
    return reply ->
        samples.put(peerName, new Sample(reply, sentAtMillis, monotonicClock.getMillis()));
  }

  /** See {@link ReplicaSampler}. */
  public List<ReplicaSample> getSamples(List<String> replicaNames) {
    List<ReplicaSample> current = new ArrayList<>();
    for (String name : replicaNames) {
      Sample sample = samples.get(name);
      if (name.equals(nodeName)) {
        long wallMillis = wallClock.millis();
        current.add(new ReplicaSample(name, wallMillis, wallMillis, diskProof));
      } else if (sample != null) {
        current.add(extrapolateSample(name, sample));
      }
    }
    return 2 * current.size() > replicaNames.size() ? current : List.of();
  }

  /** A server that is down still counts as a clock, but its disk may be replaced meanwhile. */
  private ReplicaSample extrapolateSample(String name, Sample sample) {
    long nowMillis = monotonicClock.getMillis();
    SampleReply reply = sample.reply();
    long ageMillis = nowMillis - sample.receivedAtMillis();
    return new ReplicaSample(
        name,
        reply.getWallMillis() + ageMillis,
        reply.getWallMillis() + (nowMillis - sample.sentAtMillis()),
        ageMillis < MAX_PROOF_AGE_MILLIS
            ? new DiskProof(reply.getMarkerId(), reply.getDiskConfirmed())
            : DiskProof.NONE);
  }
}

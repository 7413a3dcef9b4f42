package dev.baton.core.port;

import dev.baton.protocol.FormatVersions;
import java.util.List;

/** What this server has recently learned from the other servers. No method blocks. */
public interface PeerSampler {
  /** Bounds of what a region's wall clock shows now. They differ by the sample's round trip. */
  record ClockSample(String region, long earliestMillis, long latestMillis) {}

  /** Returns at most one sample for each other region that has a replica of the shard. */
  List<ClockSample> getClockSamples();

  /** Returns the newest log entry format that every server of the cluster can apply. */
  default int getCommonEntryFormat() {
    return FormatVersions.LOG_ENTRY;
  }
}

package dev.baton.harness.check;

/** What a fault does to its regions, which determines what the checker permits and requires. */
public enum FaultImpact {
  /** Servers stop abruptly: a crash, a kill, a power loss or a disk fault. */
  SERVER_CRASH,
  /** Servers are frozen, so an admitted call may arrive late. */
  SERVER_PAUSE,
  /** Servers reach clients and providers but no other region, so they must refuse writes. */
  ISOLATION,
  /** Some traffic between the regions is lost, so leaders may change at any time. */
  LINK_CUT,
  /** The regions reach their peers but no provider. */
  PROVIDER_CUT,
  /** Accompanies a fault that leaves no majority: no progress is required until the heal. */
  QUORUM_LOSS,
  /** One provider is slow, down or throttled. */
  PROVIDER_FAULT,
  /** Servers have left the cluster, so their failures no longer count against a majority. */
  SERVER_REMOVAL,
  /** As {@link #NO_EXPOSURE}, but short pauses or a degraded link can delay an admitted call. */
  CALL_DELAY,
  /** As {@link #NO_EXPOSURE}: a restore may lose the writes from its start on. */
  BACKUP,
  /** Every server crashes, and continues from the last {@link #BACKUP}. */
  RESTORE,
  /** As {@link #NO_EXPOSURE}: clients send more than the workload. */
  OVERLOAD,
  /**
   * No outcome may become unknown: a worker fault, a slow host, a clock error or a graceful
   * restart.
   */
  NO_EXPOSURE
}

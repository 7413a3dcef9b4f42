package dev.baton.protocol;

import java.time.Duration;

/** The limits of the public interface. */
public final class Limits {
  public static final int REGION_COUNT = 3;
  public static final int MAX_NAME_BYTES = 255;
  public static final int MAX_PAYLOAD_BYTES = 2 << 20;
  public static final int MAX_JSON_DEPTH = 128;
  public static final int MAX_STEP_COUNT = 10_000;

  /** The number of ancestors that a child task may have. */
  public static final int MAX_CHILD_DEPTH = 8;

  /**
   * The product of the numbers of open steps of a task that starts children and of its ancestors.
   */
  public static final int MAX_FAN_OUT = 100_000;

  public static final int MAX_HISTORY_BYTES = 64 << 20;

  /** The size up to which a JSON reply over the payload limit is saved without its large values. */
  public static final int MAX_ABRIDGED_REPLY_BYTES = 16 << 20;

  /** The history size up to which replies to steps that were admitted below the limit are saved. */
  public static final int MAX_HISTORY_BYTES_WITH_REPLIES = 80 << 20;

  /** Replaces {@link #MAX_STEP_COUNT} in a compensating task: each step may need two attempts. */
  public static final int MAX_COMPENSATING_STEP_COUNT = 3 * MAX_STEP_COUNT;

  /** Replaces {@link #MAX_HISTORY_BYTES} in a compensating task. It fits in one peer message. */
  public static final int MAX_COMPENSATING_HISTORY_BYTES = 88 << 20;

  /** The number of signals that a task may have received and not yet consumed. */
  public static final int MAX_QUEUED_SIGNAL_COUNT = 1_000;

  /** The size above which a worker splits a {@link TaskUpdate} that has several steps. */
  public static final int MAX_UPDATE_BYTES = 4 << 20;

  /** The size of the largest {@link WorkerFrame} that a server accepts. */
  public static final int MAX_WORKER_FRAME_BYTES = 16 << 20;

  /** The longest delay that a provider's Retry-After header can cause. */
  public static final Duration MAX_RETRY_AFTER = Duration.ofHours(1);

  private Limits() {}
}

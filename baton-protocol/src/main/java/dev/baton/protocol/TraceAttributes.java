package dev.baton.protocol;

/** The names that the spans of servers and workers share. */
public final class TraceAttributes {
  public static final String SCOPE_NAME = "dev.baton";
  public static final String TASK_ID = "baton.task.id";
  public static final String OWNER_EPOCH = "baton.owner.epoch";
  public static final String EFFECT_KEY = "baton.effect.key";
  public static final String ATTEMPT = "baton.attempt.number";

  private TraceAttributes() {}
}

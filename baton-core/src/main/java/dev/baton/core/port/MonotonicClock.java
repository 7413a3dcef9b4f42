package dev.baton.core.port;

/** A clock that never jumps. Only differences between its readings are meaningful. */
@FunctionalInterface
public interface MonotonicClock {
  long getNanos();
}

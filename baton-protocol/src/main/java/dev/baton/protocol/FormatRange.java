package dev.baton.protocol;

import java.util.OptionalInt;

/** The versions of one protocol that a release can speak. */
public record FormatRange(int oldest, int newest) {
  /** Reads a peer's range. One that states no {@code oldest} version speaks only {@code newest}. */
  public static FormatRange fromHello(int oldest, int newest) {
    return new FormatRange(oldest == 0 ? newest : oldest, newest);
  }

  /** Returns the newest version in both ranges. */
  public OptionalInt negotiateVersion(FormatRange other) {
    int version = Math.min(newest, other.newest);
    return version >= Math.max(oldest, other.oldest)
        ? OptionalInt.of(version)
        : OptionalInt.empty();
  }

  @Override
  public String toString() {
    return oldest == newest ? Integer.toString(newest) : oldest + " to " + newest;
  }
}

package dev.baton.protocol.json;

import java.util.HashSet;

/** Orders each mapped set whose hash order may differ between JVMs. */
@FunctionalInterface
public interface SetOrder {
  /** Returns {@code set}, or a set of the same elements in another order. */
  @SuppressWarnings("NonApiType") // The property may be declared as a HashSet.
  HashSet<?> orderSet(HashSet<?> set);
}

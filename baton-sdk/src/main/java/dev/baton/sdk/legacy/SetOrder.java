package dev.baton.sdk.legacy;

import java.util.HashSet;

/** Orders each mapped set whose hash order may differ between JVMs. */
@FunctionalInterface
public interface SetOrder {
  /** Returns {@code set}, or a set of the same elements in another order. */
  @SuppressWarnings("NonApiType") // The property may be declared as a HashSet.
  HashSet<?> orderSet(HashSet<?> set);

  /** Returns the hash set that Jackson creates for {@code elements}. */
  @SuppressWarnings("NonApiType")
  static HashSet<?> copyInHashOrder(Iterable<?> elements) {
    var set = new HashSet<Object>();
    elements.forEach(set::add); // The copy constructor would select another capacity.
    return set;
  }
}

package dev.baton.core.state;

import java.util.BitSet;
import java.util.NavigableMap;
import java.util.PrimitiveIterator;
import java.util.TreeMap;

/** A set of non-negative numbers that needs little over one bit for each if they are dense. */
final class SparseBitSet {
  private static final int PAGE_BITS = 4096;

  private final NavigableMap<Long, BitSet> pages = new TreeMap<>();

  void add(long number) {
    pages
        .computeIfAbsent(number / PAGE_BITS, index -> new BitSet())
        .set((int) (number % PAGE_BITS));
  }

  boolean contains(long number) {
    BitSet page = pages.get(number / PAGE_BITS);
    return page != null && page.get((int) (number % PAGE_BITS));
  }

  /** Returns the numbers in ascending order. */
  PrimitiveIterator.OfLong createIterator() {
    return pages.entrySet().stream()
        .flatMapToLong(
            page -> page.getValue().stream().mapToLong(bit -> page.getKey() * PAGE_BITS + bit))
        .iterator();
  }
}

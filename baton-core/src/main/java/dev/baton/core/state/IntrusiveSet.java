package dev.baton.core.state;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;

/**
 * A set whose elements store their own index, so that a change allocates nothing and touches at
 * most one other element. An element can be in only one such set.
 */
final class IntrusiveSet<E extends IntrusiveSet.Element> {
  private static final int ABSENT = -1;

  /** The base class of the elements. */
  abstract static class Element {
    int indexInSet = ABSENT;
  }

  private final List<E> elements = new ArrayList<>();

  void add(E element) {
    if (element.indexInSet == ABSENT) {
      element.indexInSet = elements.size();
      elements.add(element);
    }
  }

  void remove(E element) {
    if (element.indexInSet != ABSENT) {
      E last = elements.getLast();
      elements.set(element.indexInSet, last);
      last.indexInSet = element.indexInSet;
      elements.removeLast();
      element.indexInSet = ABSENT;
    }
  }

  /** Returns a view, in no particular order. */
  Collection<E> getElements() {
    return Collections.unmodifiableList(elements);
  }
}

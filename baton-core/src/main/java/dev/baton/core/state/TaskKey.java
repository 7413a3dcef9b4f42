package dev.baton.core.state;

import dev.baton.protocol.TaskHash;
import dev.baton.protocol.wire.Slice;

/** A task's ID in UTF-8, with its {@link TaskHash}. */
public record TaskKey(Slice id, int hash) {
  public TaskKey(Slice id) {
    this(id, TaskHash.computeSlot(id));
  }

  public TaskKey(String id) {
    this(Slice.encodeText(id));
  }
}

package dev.baton.storage.store;

/** Consecutive events of one task that a read could not return. */
public final class DamagedChunk {
  private final long instance;
  final Chunk chunk;

  DamagedChunk(long instance, Chunk chunk) {
    this.instance = instance;
    this.chunk = chunk;
  }

  public long getInstance() {
    return instance;
  }

  /** Returns the number of the task's first events that a repair needs. */
  public int getEndSequence() {
    return chunk.getEndSequence();
  }
}

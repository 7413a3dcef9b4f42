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

  public int getFirstSequence() {
    return chunk.firstSequence();
  }

  public int getEndSequence() {
    return chunk.getEndSequence();
  }
}

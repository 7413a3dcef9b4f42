package dev.baton.raft;

/** The role of a replica that has failed or diverged. It ignores every input until its removal. */
record Stopped() implements Role {
  @Override
  public boolean poll() {
    return false;
  }
}

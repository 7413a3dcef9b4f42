package dev.baton.raft;

/**
 * The immutable content of an entry. Any implementation other than {@link Configuration} is opaque:
 * it is passed on by reference, and never read or copied.
 */
public interface Payload {
  int getSizeBytes();
}

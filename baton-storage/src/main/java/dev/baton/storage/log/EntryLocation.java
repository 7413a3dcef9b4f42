package dev.baton.storage.log;

/** The type and term of a Raft entry, and the byte range of its record in the shared log. */
public record EntryLocation(RecordType type, long term, long position, int sizeBytes) {}

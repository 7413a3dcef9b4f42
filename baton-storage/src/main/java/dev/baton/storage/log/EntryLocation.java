package dev.baton.storage.log;

/**
 * The type and term of a Raft entry, and the byte range of its record in the shared log.
 *
 * @param uncompressedBytes the size that the record would have without compression
 * @param uncompressedPosition see {@link SharedLog#getUncompressedPosition}
 */
public record EntryLocation(
    RecordType type,
    long term,
    long position,
    int sizeBytes,
    int uncompressedBytes,
    long uncompressedPosition) {}

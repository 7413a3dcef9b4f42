package dev.baton.storage.log;

import com.google.common.collect.ImmutableList;

/** The meaning of a {@link LogRecord}. */
public enum RecordType {
  /** The first record of a segment. The index is its start position, and the term a nonce. */
  SEGMENT_HEADER(1),
  /** A Raft entry whose payload is a LogEntry, as {@link EntryCompression} encodes it. */
  DATA(2),
  /** A Raft entry whose payload is the group's configuration. */
  CONFIGURATION(3),
  /** Removes the entries after the index. */
  TRUNCATION(4),
  /**
   * Sets the current term and a committed index. The payload names the peer that received the vote,
   * or is empty.
   */
  VOTE(5),
  /**
   * Sets the snapshot descriptor, which is the payload. The index and the term are 0, or the
   * position after which the log holds every entry.
   */
  SNAPSHOT(6),
  /** Sets the snapshot descriptor and removes every entry, atomically. */
  RESET(7),
  /** Sets the RecoveryStatus, which is the payload. */
  RECOVERY_STATUS(8),
  /** Removes the entries before the index. */
  PREFIX_TRUNCATION(9),
  /** Overwrites damaged records. The log must reach the position in the index to replace them. */
  PADDING(10),
  /** A copy of a {@link #DATA} entry. It does not remove the entries after it. */
  RELOCATED_DATA(11),
  /** A copy of a {@link #CONFIGURATION} entry. It does not remove the entries after it. */
  RELOCATED_CONFIGURATION(12);

  private static final ImmutableList<RecordType> TYPES = ImmutableList.copyOf(values());

  final byte code;

  RecordType(int code) {
    this.code = (byte) code;
  }

  static RecordType fromCode(byte code) {
    return TYPES.get(code - 1);
  }
}

package dev.baton.journal.log;

import com.google.common.collect.ImmutableList;

/** The meaning of a {@link LogRecord}. */
public enum RecordType {
  /** The first record of a segment. The index is its start position, and the term a nonce. */
  SEGMENT_HEADER(1),
  /** A Raft entry whose payload is a serialized LogEntry. */
  DATA(2),
  /** A Raft entry whose payload is the group's configuration. */
  CONFIGURATION(3),
  /** Removes the entries after the index. */
  TRUNCATION(4),
  /** Sets the current term. The payload names the peer that received the vote, or is empty. */
  VOTE(5),
  /** Sets the snapshot descriptor, which is the payload. */
  SNAPSHOT(6),
  /** Sets the snapshot descriptor and removes every entry, atomically. */
  RESET(7);

  private static final ImmutableList<RecordType> TYPES = ImmutableList.copyOf(values());

  final byte code;

  RecordType(int code) {
    this.code = (byte) code;
  }

  static RecordType fromCode(byte code) {
    return TYPES.get(code - 1);
  }
}

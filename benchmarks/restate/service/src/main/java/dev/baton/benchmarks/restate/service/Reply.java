package dev.baton.benchmarks.restate.service;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** A provider's reply. It is journaled in binary, so that its body is not encoded a second time. */
record Reply(int statusCode, long receivedMillis, byte[] body) {
  private static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;

  Reply(int statusCode, byte[] body) {
    this(statusCode, System.currentTimeMillis(), body);
  }

  static Reply fromBytes(byte[] bytes) {
    ByteBuffer header = ByteBuffer.wrap(bytes);
    return new Reply(
        header.getInt(), header.getLong(), Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length));
  }

  byte[] toBytes() {
    return ByteBuffer.allocate(HEADER_BYTES + body.length)
        .putInt(statusCode)
        .putLong(receivedMillis)
        .put(body)
        .array();
  }

  boolean isRejection() {
    return statusCode == 429 || statusCode == 503;
  }
}

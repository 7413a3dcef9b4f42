package dev.baton.benchmarks.restate.service;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** A provider's reply. It is journaled in binary, so that its body is not encoded a second time. */
record Reply(int statusCode, byte[] body) {
  static Reply fromBytes(byte[] bytes) {
    return new Reply(
        ByteBuffer.wrap(bytes).getInt(), Arrays.copyOfRange(bytes, Integer.BYTES, bytes.length));
  }

  byte[] toBytes() {
    return ByteBuffer.allocate(Integer.BYTES + body.length).putInt(statusCode).put(body).array();
  }

  boolean isRejection() {
    return statusCode == 429 || statusCode == 503;
  }
}

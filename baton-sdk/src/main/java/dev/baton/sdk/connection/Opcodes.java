package dev.baton.sdk.connection;

/** The frame types of RFC 6455, section 5.2. */
final class Opcodes {
  static final int CONTINUATION = 0;
  static final int BINARY = 2;
  static final int CLOSE = 8;
  static final int PING = 9;
  static final int PONG = 10;

  /** The other bit of a frame's first byte that is used without extensions. */
  static final int FINAL_BIT = 0x80;

  private Opcodes() {}
}

package dev.baton.harness.disk;

import static com.google.common.base.Preconditions.checkState;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.baton.harness.system.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * A seccomp filter that suspends fsync and fdatasync until a listener resumes them; see
 * seccomp_unotify(2).
 */
final class SyncFilter {
  private record SystemCallNumbers(int seccomp, int fsync, int fdatasync) {}

  /** A suspended system call. */
  record Notification(long id, int threadId) {}

  private static final SystemCallNumbers AMD64 = new SystemCallNumbers(317, 74, 75);
  private static final SystemCallNumbers AARCH64 = new SystemCallNumbers(277, 82, 83);
  private static final int BPF_LOAD_WORD = 0x20;
  private static final int BPF_JUMP_IF_EQUAL = 0x15;
  private static final int BPF_RETURN = 0x06;
  private static final int SECCOMP_RET_ALLOW = 0x7fff0000;
  private static final int SECCOMP_RET_USER_NOTIF = 0x7fc00000;
  private static final int SECCOMP_SET_MODE_FILTER = 1;
  // Without this flag some kernels enable speculation mitigations, which would change CPU per call.
  private static final int SECCOMP_FILTER_FLAG_SPEC_ALLOW = 4;
  private static final int SECCOMP_FILTER_FLAG_NEW_LISTENER = 8;
  private static final long SECCOMP_IOCTL_NOTIF_RECV = 0xc0502100L;
  private static final long SECCOMP_IOCTL_NOTIF_SEND = 0xc0182101L;
  private static final int SECCOMP_USER_NOTIF_FLAG_CONTINUE = 1;
  private static final int NOTIFICATION_BYTES = 80;
  private static final int NOTIFICATION_PID_OFFSET = 8;
  private static final int RESPONSE_BYTES = 24;
  private static final int RESPONSE_FLAGS_OFFSET = 20;

  private SyncFilter() {}

  /** Filters the calling thread and its future descendants. Returns the listener's descriptor. */
  static int installFilter() {
    String architecture = System.getProperty("os.arch");
    checkState(
        architecture.equals("amd64") || architecture.equals("aarch64"),
        "A throttled disk does not support os.arch=%s, expected amd64 or aarch64",
        architecture);
    SystemCallNumbers numbers = architecture.equals("amd64") ? AMD64 : AARCH64;
    long[] instructions = {
      encodeInstruction(BPF_LOAD_WORD, 0, 0), // The number of the system call.
      encodeInstruction(BPF_JUMP_IF_EQUAL, 2, numbers.fsync()),
      encodeInstruction(BPF_JUMP_IF_EQUAL, 1, numbers.fdatasync()),
      encodeInstruction(BPF_RETURN, 0, SECCOMP_RET_ALLOW),
      encodeInstruction(BPF_RETURN, 0, SECCOMP_RET_USER_NOTIF)
    };
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment program =
          arena.allocateFrom(
              JAVA_LONG,
              instructions.length,
              arena.allocateFrom(JAVA_LONG, instructions).address());
      Libc.forbidNewPrivileges();
      return Libc.invokeSystemCall(
          "seccomp",
          numbers.seccomp(),
          SECCOMP_SET_MODE_FILTER,
          SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_SPEC_ALLOW,
          program.address());
    }
  }

  static Notification awaitSync(int listener) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment buffer = arena.allocate(NOTIFICATION_BYTES, Long.BYTES);
      while (!Libc.tryIoctl(listener, SECCOMP_IOCTL_NOTIF_RECV, buffer)) {
        buffer.fill((byte) 0);
      }
      return new Notification(
          buffer.get(JAVA_LONG, 0), buffer.get(JAVA_INT, NOTIFICATION_PID_OFFSET));
    }
  }

  /** Lets the kernel execute the call, unless a signal has restarted it or killed its process. */
  static void resumeSync(int listener, Notification sync) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment response = arena.allocate(RESPONSE_BYTES, Long.BYTES);
      response.set(JAVA_LONG, 0, sync.id());
      response.set(JAVA_INT, RESPONSE_FLAGS_OFFSET, SECCOMP_USER_NOTIF_FLAG_CONTINUE);
      Libc.tryIoctl(listener, SECCOMP_IOCTL_NOTIF_SEND, response);
    }
  }

  /** Encodes a little-endian {@code struct sock_filter}. */
  private static long encodeInstruction(int code, int skipCountIfTrue, int operand) {
    return ((long) operand << 32) | ((long) skipCountIfTrue << 16) | code;
  }
}

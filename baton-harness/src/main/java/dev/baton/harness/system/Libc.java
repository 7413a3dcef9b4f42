package dev.baton.harness.system;

import static com.google.common.base.Preconditions.checkState;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;

/** The Linux C library functions that the JDK does not expose. A failure throws with its errno. */
public final class Libc {
  public static final int O_RDONLY = 0;
  public static final int O_RDWR = 2;
  public static final int O_NONBLOCK = 0x800;
  public static final int CLONE_NEWNET = 0x40000000;

  public static final int SIGCONT = 18;
  public static final int SIGSTOP = 19;
  private static final int MNT_DETACH = 2;
  private static final int PR_SET_NO_NEW_PRIVS = 38;
  private static final long SYS_PIDFD_OPEN = 434;
  private static final long SYS_PIDFD_GETFD = 438;
  private static final int ENOENT = 2;
  private static final int ESRCH = 3;
  private static final int EINTR = 4;
  private static final int EAGAIN = 11;

  private static final MethodHandle OPEN = link("open", JAVA_INT, ADDRESS, JAVA_INT);
  private static final MethodHandle SOCKET = link("socket", JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT);
  private static final MethodHandle DUP2 = link("dup2", JAVA_INT, JAVA_INT, JAVA_INT);
  private static final MethodHandle CLOSE = link("close", JAVA_INT, JAVA_INT);
  private static final MethodHandle UNSHARE = link("unshare", JAVA_INT, JAVA_INT);
  private static final MethodHandle IOCTL = link("ioctl", JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);
  private static final MethodHandle READ = link("read", JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle WRITE =
      link("write", JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle PPOLL =
      link("ppoll", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle MOUNT =
      link("mount", JAVA_INT, ADDRESS, ADDRESS, ADDRESS, JAVA_LONG, ADDRESS);
  private static final MethodHandle UMOUNT2 = link("umount2", JAVA_INT, ADDRESS, JAVA_INT);
  private static final MethodHandle MALLOC = link("malloc", JAVA_LONG, JAVA_LONG);
  private static final MethodHandle KILL = link("kill", JAVA_INT, JAVA_INT, JAVA_INT);
  private static final MethodHandle SCHED_SETAFFINITY =
      link("sched_setaffinity", JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);
  private static final MethodHandle PRCTL =
      link("prctl", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle SYSCALL =
      link("syscall", JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle STRERROR = link("strerror", ADDRESS, JAVA_INT);

  private static final ThreadLocal<MemorySegment> CALL_STATE =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(Linker.Option.captureStateLayout()));

  private Libc() {}

  public static int open(String path, int flags) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment name = arena.allocateFrom(path);
      return invoke("open " + path, state -> (int) OPEN.invokeExact(state, name, flags));
    }
  }

  public static int socket(int domain, int type) {
    return invoke("socket", state -> (int) SOCKET.invokeExact(state, domain, type, 0));
  }

  /** Atomically makes {@code target} refer to the file of {@code source}, and closes the latter. */
  public static void moveDescriptor(int source, int target) {
    invoke("dup2", state -> (int) DUP2.invokeExact(state, source, target));
    close(source);
  }

  /** Moves the calling thread, and no other, into new namespaces. */
  public static void unshare(int flags) {
    invoke("unshare", state -> (int) UNSHARE.invokeExact(state, flags));
  }

  public static void ioctl(int descriptor, long request, MemorySegment argument) {
    invoke(
        "ioctl 0x" + Long.toHexString(request),
        state -> (int) IOCTL.invokeExact(state, descriptor, request, argument));
  }

  /** Returns the byte count, or -1 if nothing is available. The buffer's arena must stay open. */
  public static int read(int descriptor, MemorySegment buffer) {
    return invoke(
        "read",
        state -> (long) READ.invokeExact(state, descriptor, buffer.address(), buffer.byteSize()));
  }

  /** Writes one message to a device that takes it whole. The buffer's arena must stay open. */
  public static void write(int descriptor, MemorySegment buffer) {
    invoke(
        "write",
        state -> (long) WRITE.invokeExact(state, descriptor, buffer.address(), buffer.byteSize()));
  }

  /** Waits for an array of {@code struct pollfd}. The segments' arenas must stay open. */
  public static void ppoll(MemorySegment descriptors, long descriptorCount, MemorySegment timeout) {
    invoke(
        "ppoll",
        state ->
            (int)
                PPOLL.invokeExact(
                    state, descriptors.address(), descriptorCount, timeout.address(), 0L));
  }

  public static void mount(String type, Path directory, String options) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment typeName = arena.allocateFrom(type);
      MemorySegment target = arena.allocateFrom(directory.toString());
      MemorySegment data = arena.allocateFrom(options);
      invoke(
          "mount %s on %s".formatted(type, directory),
          state -> (int) MOUNT.invokeExact(state, typeName, target, typeName, 0L, data));
    }
  }

  public static void unmount(Path directory) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment target = arena.allocateFrom(directory.toString());
      invoke("umount " + directory, state -> (int) UMOUNT2.invokeExact(state, target, MNT_DETACH));
    }
  }

  /** Returns false if the call was interrupted, or the object that it names no longer exists. */
  public static boolean tryIoctl(int descriptor, long request, MemorySegment argument) {
    return invoke(
            "ioctl", ENOENT, state -> (int) IOCTL.invokeExact(state, descriptor, request, argument))
        >= 0;
  }

  /** Does nothing if the process has exited. */
  public static void sendSignal(long pid, int signal) {
    invoke("kill", ESRCH, state -> (int) KILL.invokeExact(state, (int) pid, signal));
  }

  /** Does nothing if the thread has exited. */
  public static void setAffinity(long threadId, List<Integer> cores) {
    var coreSet = new BitSet();
    cores.forEach(coreSet::set);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocateFrom(JAVA_LONG, coreSet.toLongArray());
      invoke(
          "sched_setaffinity",
          ESRCH,
          state ->
              (int) SCHED_SETAFFINITY.invokeExact(state, (int) threadId, mask.byteSize(), mask));
    }
  }

  /** Keeps the calling thread and its descendants from gaining privileges, as seccomp requires. */
  public static void forbidNewPrivileges() {
    invoke("prctl", state -> (int) PRCTL.invokeExact(state, PR_SET_NO_NEW_PRIVS, 1L, 0L, 0L, 0L));
  }

  /** Returns a descriptor of the file that another process has open as {@code descriptor}. */
  public static int copyDescriptor(long pid, int descriptor) {
    int process = invokeSystemCall("pidfd_open", SYS_PIDFD_OPEN, pid, 0, 0);
    try {
      return invokeSystemCall("pidfd_getfd", SYS_PIDFD_GETFD, process, descriptor, 0);
    } finally {
      close(process);
    }
  }

  /**
   * Unlike an arena, this does not touch the pages, which takes seconds in some virtual machines.
   */
  public static MemorySegment malloc(long sizeBytes) {
    long address;
    try {
      address = (long) MALLOC.invokeExact(CALL_STATE.get(), sizeBytes);
    } catch (Throwable failure) {
      throw new IllegalStateException("Cannot call malloc", failure);
    }
    checkState(address != 0, "malloc failed for sizeBytes=%s", sizeBytes);
    return MemorySegment.ofAddress(address).reinterpret(sizeBytes);
  }

  public static void close(int descriptor) {
    invoke("close", state -> (int) CLOSE.invokeExact(state, descriptor));
  }

  /** Makes a system call for which the C library has no function. */
  public static int invokeSystemCall(
      String name, long number, long first, long second, long third) {
    return invoke(name, state -> (long) SYSCALL.invokeExact(state, number, first, second, third));
  }

  private interface Downcall {
    long invoke(MemorySegment callState) throws Throwable;
  }

  private static int invoke(String operation, Downcall downcall) {
    return invoke(operation, EAGAIN, downcall);
  }

  /** Returns -1 for EINTR and {@code toleratedErrno}. */
  private static int invoke(String operation, int toleratedErrno, Downcall downcall) {
    MemorySegment state = CALL_STATE.get();
    String reason;
    try {
      long result = downcall.invoke(state);
      int errno = state.get(JAVA_INT, 0);
      if (result >= 0 || errno == EINTR || errno == toleratedErrno) {
        return (int) result;
      }
      reason = ((MemorySegment) STRERROR.invokeExact(state, errno)).reinterpret(256).getString(0);
    } catch (Throwable failure) {
      throw new IllegalStateException("Cannot call " + operation, failure);
    }
    String message = operation + " failed: " + reason;
    throw new UncheckedIOException(message, new IOException(message));
  }

  private static MethodHandle link(String name, MemoryLayout result, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(result, parameters),
        Linker.Option.captureCallState("errno"));
  }
}

package dev.baton.harness.distributed;

import dev.baton.harness.check.ResourceSample.Role;
import java.util.Arrays;
import java.util.regex.Pattern;

/** The threads of servers and workers by their job. The first kind that matches a name applies. */
enum ThreadKind {
  STORE(Role.SERVER, "rocksdb|shard-read|store-|journal-io|history|log-", Activity.DISK),
  SHARD(Role.SERVER, "shard", Activity.COMPUTING),
  HTTP(Role.SERVER, "vert\\.x|http", Activity.SENDING),
  SESSIONS(Role.SERVER, "worker-io", Activity.SENDING),
  PEERS(Role.SERVER, "peer", Activity.SENDING),
  RAFT(Role.SERVER, "raft|replica", Activity.COMPUTING),
  GATEWAY(Role.SERVER, "baton-gateway", Activity.SENDING),
  SERVER_JVM(Role.SERVER, ThreadKind.JVM_THREAD_PATTERN, Activity.COMPUTING),
  SERVER_OTHER(Role.SERVER, "", Activity.COMPUTING),
  WORKER_JVM(Role.WORKER, ThreadKind.JVM_THREAD_PATTERN, Activity.COMPUTING),
  WORKER(Role.WORKER, "", Activity.COMPUTING);

  enum Activity {
    COMPUTING,
    SENDING,
    DISK
  }

  private static final String JVM_THREAD_PATTERN = "C[12] Compiler|GC Thread|G1 |VM Thread";

  private final Role role;
  private final Pattern namePattern;
  private final Activity activity;

  ThreadKind(Role role, String namePattern, Activity activity) {
    this.role = role;
    this.namePattern = Pattern.compile(namePattern);
    this.activity = activity;
  }

  static ThreadKind findKind(Role role, String threadName) {
    return Arrays.stream(values())
        .filter(kind -> kind.role == role && kind.namePattern.matcher(threadName).lookingAt())
        .findFirst()
        .orElseThrow();
  }

  Activity getActivity() {
    return activity;
  }
}

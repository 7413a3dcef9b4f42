package dev.baton.protocol;
import java.nio.file.*;
import java.util.concurrent.*;
public final class StageTrace {
  static final String DIRECTORY = System.getenv("STAGE_TRACE_DIRECTORY");
  static final int MASK = Integer.parseInt(System.getenv().getOrDefault("STAGE_TRACE_MASK", "15"));
  record Row(long nanos, String stage, String id) {}
  static final ConcurrentLinkedQueue<Row> rows = new ConcurrentLinkedQueue<>();
  static {
    if (DIRECTORY != null) {
      Thread thread = new Thread(() -> { while (true) { java.util.concurrent.locks.LockSupport.parkNanos(200_000_000); flush(); } }, "stage-trace");
      thread.setDaemon(true);
      thread.start();
      Runtime.getRuntime().addShutdownHook(new Thread(StageTrace::flush));
    }
  }
  static synchronized void flush() {
    var text = new StringBuilder();
    for (Row row; (row = rows.poll()) != null; ) text.append(row.id).append(' ').append(row.nanos / 100_000).append(' ').append(row.stage).append('\n');
    try { Files.writeString(Path.of(DIRECTORY, ProcessHandle.current().pid() + ".trace"), text, StandardOpenOption.CREATE, StandardOpenOption.APPEND); } catch (java.io.IOException e) { }
  }
  public static void entry(String stage, int shard, long index, long nanos) {
    if (DIRECTORY != null && (index & 7) == 0) rows.add(new Row(nanos, stage, "e" + shard + "-" + index));
  }
  public static void note(String text) {
    if (DIRECTORY != null) rows.add(new Row(System.nanoTime(), text, "note"));
  }
  public static void record(String stage, String id) {
    if (DIRECTORY != null && (id.hashCode() * 0x9E3779B9 >>> 24 & MASK) == 0) rows.add(new Row(System.nanoTime(), stage, id));
  }
}

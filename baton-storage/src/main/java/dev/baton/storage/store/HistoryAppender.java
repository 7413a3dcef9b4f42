package dev.baton.storage.store;

import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Appends to the newest history file. One thread at a time appends, and any thread may sync.
 *
 * <p>Invariant: the database lists only chunks that have been drained, and {@link #syncFiles}
 * precedes each of its flushes. So after a crash the files hold everything up to the saved end.
 */
final class HistoryAppender implements Closeable {
  private static final int MAX_FILE_BYTES = 64 << 20;
  private static final int BUFFER_BYTES = 256 << 10;

  /** The offset is 0 for a file that has not been created. */
  record Position(int fileNumber, int offset) {
    static final Position START = new Position(1, 0);

    static Position decodePosition(byte[] value) {
      ByteBuffer buffer = ByteBuffer.wrap(value);
      return new Position(buffer.getInt(), buffer.getInt());
    }

    byte[] encodePosition() {
      return ByteBuffer.allocate(2 * Integer.BYTES).putInt(fileNumber).putInt(offset).array();
    }
  }

  private final Path directory;
  private final Disk disk;
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
  private final Queue<FileChannel> sealedChannels = new ConcurrentLinkedQueue<>();
  private final AtomicLong unsyncedBytes = new AtomicLong();
  private final AtomicBoolean hasUnsyncedFileName = new AtomicBoolean();
  private volatile @Nullable FileChannel channel;
  private int fileNumber;
  private int drainedBytes;
  private boolean hasFailedSync;

  /** Discards everything after {@code end}, which the database has lost in a crash. */
  HistoryAppender(HistoryFiles files, Path directory, Disk disk, Position end) throws IOException {
    this.directory = directory;
    this.disk = disk;
    files.deleteUnlistedFiles(end.offset() == 0 ? end.fileNumber() : end.fileNumber() + 1);
    fileNumber = end.fileNumber();
    if (end.offset() > 0) {
      Path file = HistoryFiles.getPath(directory, fileNumber);
      if (file.toFile().length() < end.offset() || !files.isOriginal(fileNumber)) {
        // The file is damaged, or newer than the database. Chunk lists refer to its offsets, so
        // none is used again.
        fileNumber++;
        return;
      }
      channel = disk.openForWriting(file).truncate(end.offset());
      drainedBytes = end.offset();
    }
  }

  /** Returns the position of the next byte. The chunk that starts there stays in one file. */
  Position startChunk() throws IOException {
    if (drainedBytes >= MAX_FILE_BYTES) {
      sealFile();
    }
    if (channel == null) {
      channel = disk.openForWriting(HistoryFiles.getPath(directory, fileNumber));
      hasUnsyncedFileName.set(true);
      buffer.putInt(HistoryFile.ORIGINAL_MARK);
    }
    return new Position(fileNumber, drainedBytes + buffer.position());
  }

  void appendBytes(byte[] source, int offset, int length) throws IOException {
    for (int endOffset = offset + length; offset < endOffset; ) {
      if (!buffer.hasRemaining()) {
        drainBuffer();
      }
      int copiedBytes = Math.min(endOffset - offset, buffer.remaining());
      buffer.put(source, offset, copiedBytes);
      offset += copiedBytes;
    }
  }

  /** Makes the appended bytes readable, and returns their end. */
  Position drainBuffer() throws IOException {
    int sizeBytes = buffer.position();
    if (sizeBytes > 0) {
      disk.writeBytes(requireNonNull(channel), drainedBytes, buffer.flip());
      buffer.clear();
      drainedBytes += sizeBytes;
      unsyncedBytes.addAndGet(sizeBytes);
    }
    return new Position(fileNumber, drainedBytes);
  }

  /** Ends the newest file, if there is one. */
  void sealFile() throws IOException {
    FileChannel sealedChannel = channel;
    if (sealedChannel != null) {
      drainBuffer();
      synchronized (sealedChannels) {
        sealedChannels.add(sealedChannel);
        channel = null;
      }
      fileNumber++;
      drainedBytes = 0;
    }
  }

  long getUnsyncedBytes() {
    return unsyncedBytes.get();
  }

  /** A failed sync is never retried, because the kernel may have dropped the pages. */
  synchronized void syncFiles() throws IOException {
    if (hasFailedSync) {
      throw new IOException("An earlier sync of the history files has failed");
    }
    hasFailedSync = true;
    long tracedBytes = unsyncedBytes.get(), tracedStart = System.nanoTime();
    FileChannel newestChannel;
    // A file that is sealed meanwhile is synced at least once.
    synchronized (sealedChannels) {
      newestChannel = unsyncedBytes.getAndSet(0) > 0 ? channel : null;
    }
    if (newestChannel != null) {
      synchronized (System.getenv("TRACE_BOUND") != null ? HistoryAppender.class : this) { disk.syncFile(newestChannel); }
    }
    for (FileChannel sealedChannel; (sealedChannel = sealedChannels.peek()) != null; ) {
      disk.syncFile(sealedChannel);
      sealedChannels.remove().close();
    }
    if (hasUnsyncedFileName.getAndSet(false)) {
      disk.syncDirectory(directory);
    }
    if (System.nanoTime() - tracedStart > 100_000_000 || tracedBytes > 32 << 20) dev.baton.protocol.StageTrace.note("hs:" + (tracedBytes >> 20) + ":" + (System.nanoTime() - tracedStart) / 1_000_000);
    hasFailedSync = false;
  }

  @Override
  public void close() throws IOException {
    try (Closer closer = Closer.create()) {
      closer.register(channel);
      sealedChannels.forEach(closer::register);
    }
  }
}

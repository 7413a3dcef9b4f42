package dev.baton.storage.log;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Longs;
import dev.baton.storage.file.FileOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/** Keeps each segment in one open file of a directory. */
public final class FileSegmentStore implements SegmentStore {
  private final Path directory;
  private final FileChannel boundsChannel;
  private final Map<Long, FileChannel> channels = new ConcurrentSkipListMap<>();

  public FileSegmentStore(Path directory) throws IOException {
    this.directory = directory;
    FileOperations.createDirectory(directory);
    boundsChannel = openFile(directory.resolve("bounds"));
    if (boundsChannel.size() == 0) {
      FileOperations.syncDirectory(directory);
    }
    for (Path file : MoreFiles.listFiles(directory)) {
      Long segment = Longs.tryParse(MoreFiles.getNameWithoutExtension(file));
      if (segment != null && file.equals(getPath(segment))) {
        openSegment(segment);
      }
    }
  }

  @Override
  public List<Long> listSegments() {
    return List.copyOf(channels.keySet());
  }

  @Override
  public void createSegment(long segment) throws IOException {
    openSegment(segment);
    FileOperations.syncDirectory(directory);
  }

  @Override
  public void deleteSegment(long segment) throws IOException {
    Files.deleteIfExists(getPath(segment));
    FileOperations.syncDirectory(directory);
    getChannel(segment).close();
    channels.remove(segment);
  }

  @Override
  public long getSizeBytes(long segment) throws IOException {
    return getChannel(segment).size();
  }

  @Override
  public void read(long segment, long offset, ByteBuffer target) throws IOException {
    FileOperations.readFully(getChannel(segment), offset, target);
  }

  @Override
  public void write(long segment, long offset, ByteBuffer source) throws IOException {
    FileOperations.writeFully(getChannel(segment), offset, source);
  }

  @Override
  public void truncate(long segment, long sizeBytes) throws IOException {
    getChannel(segment).truncate(sizeBytes);
  }

  @Override
  public void sync(long segment) throws IOException {
    getChannel(segment).force(false);
  }

  @Override
  public void readBounds(ByteBuffer target) throws IOException {
    FileOperations.readFully(boundsChannel, 0, target);
  }

  @Override
  public void writeBounds(ByteBuffer source) throws IOException {
    FileOperations.writeFully(boundsChannel, 0, source);
  }

  @Override
  public void syncBounds() throws IOException {
    boundsChannel.force(false);
  }

  @Override
  public void close() throws IOException {
    boundsChannel.close();
    for (FileChannel channel : channels.values()) {
      channel.close();
    }
  }

  private void openSegment(long segment) throws IOException {
    channels.put(segment, openFile(getPath(segment)));
  }

  private static FileChannel openFile(Path file) throws IOException {
    return FileChannel.open(
        file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
  }

  private FileChannel getChannel(long segment) throws IOException {
    FileChannel channel = channels.get(segment);
    if (channel == null) {
      throw new IOException("The segment %s has been deleted".formatted(getPath(segment)));
    }
    return channel;
  }

  private Path getPath(long segment) {
    return directory.resolve(String.format(Locale.ROOT, "%020d.segment", segment));
  }
}

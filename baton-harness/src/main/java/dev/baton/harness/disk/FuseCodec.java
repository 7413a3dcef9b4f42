package dev.baton.harness.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;

/** The structures of version 7.31 of the kernel's FUSE protocol; see fuse(4). */
final class FuseCodec {
  static final int MAX_TRANSFER_BYTES = 128 << 10;

  private static final int FUSE_BIG_WRITES = 1 << 5;
  private static final int DIRECTORY_MODE = 040755;
  private static final int FILE_MODE = 0100644;
  private static final long REPORTED_BLOCK_COUNT = 1 << 24;
  private static final long CACHE_TIMEOUT_SECONDS = 3600;

  private FuseCodec() {}

  static String readName(ByteBuffer request) {
    int start = request.position();
    int length = 0;
    while (request.get() != 0) {
      length++;
    }
    return UTF_8.decode(request.slice(start, length)).toString();
  }

  /** Writes {@code fuse_init_out}. */
  static void writeInit(ByteBuffer reply) {
    reply.putInt(7).putInt(31).putInt(MAX_TRANSFER_BYTES).putInt(FUSE_BIG_WRITES);
    reply.putInt(0).putInt(MAX_TRANSFER_BYTES).put(new byte[40]);
  }

  /** Writes {@code fuse_entry_out}. */
  static void writeEntry(ByteBuffer reply, Inode inode) {
    reply.putLong(inode.getNumber()).putLong(0).putLong(CACHE_TIMEOUT_SECONDS);
    writeAttributes(reply, inode);
  }

  /** Writes {@code fuse_attr_out}. Timestamps and owners are zero. */
  static void writeAttributes(ByteBuffer reply, Inode inode) {
    long sizeBytes = inode instanceof FileInode file ? file.getSizeBytes() : 0;
    reply.putLong(CACHE_TIMEOUT_SECONDS).putLong(0);
    reply.putLong(inode.getNumber()).putLong(sizeBytes).putLong(Math.ceilDiv(sizeBytes, 512));
    reply.put(new byte[36]);
    reply.putInt(inode instanceof FileInode ? FILE_MODE : DIRECTORY_MODE).putInt(1);
    reply.put(new byte[12]).putInt(FileInode.PAGE_BYTES).putInt(0);
  }

  /** Writes {@code fuse_open_out}. Without flags, the kernel drops the file's cached pages. */
  static void writeOpen(ByteBuffer reply, long handle) {
    reply.putLong(handle).putLong(0);
  }

  /** Writes {@code fuse_statfs_out} for a large, empty disk. */
  static void writeStatistics(ByteBuffer reply) {
    reply.putLong(REPORTED_BLOCK_COUNT).putLong(REPORTED_BLOCK_COUNT).putLong(REPORTED_BLOCK_COUNT);
    reply.put(new byte[16]);
    reply.putInt(FileInode.PAGE_BYTES).putInt(255).putInt(FileInode.PAGE_BYTES).put(new byte[28]);
  }

  /** Writes {@code fuse_dirent} if it fits, and returns whether it did. */
  static boolean writeDirectoryEntry(ByteBuffer reply, String name, Inode inode, long nextOffset) {
    byte[] nameBytes = name.getBytes(UTF_8);
    int paddingBytes = -nameBytes.length & 7;
    if (reply.remaining() < 24 + nameBytes.length + paddingBytes) {
      return false;
    }
    reply.putLong(inode.getNumber()).putLong(nextOffset).putInt(nameBytes.length).putInt(0);
    reply.put(nameBytes).put(new byte[paddingBytes]);
    return true;
  }
}

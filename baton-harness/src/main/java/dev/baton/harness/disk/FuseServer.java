package dev.baton.harness.disk;

import static dev.baton.harness.disk.FuseCodec.readName;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.baton.harness.system.Libc;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Mounts a {@link VolatileFileSystem}. It speaks to /dev/fuse itself, so libfuse is not needed. */
final class FuseServer {
  private static final int LOOKUP = 1;
  private static final int FORGET = 2;
  private static final int GETATTR = 3;
  private static final int SETATTR = 4;
  private static final int MKDIR = 9;
  private static final int UNLINK = 10;
  private static final int RMDIR = 11;
  private static final int RENAME = 12;
  private static final int LINK = 13;
  private static final int OPEN = 14;
  private static final int READ = 15;
  private static final int WRITE = 16;
  private static final int STATFS = 17;
  private static final int RELEASE = 18;
  private static final int FSYNC = 20;
  private static final int INIT = 26;
  private static final int OPENDIR = 27;
  private static final int READDIR = 28;
  private static final int RELEASEDIR = 29;
  private static final int FSYNCDIR = 30;
  private static final int CREATE = 35;
  private static final int INTERRUPT = 36;
  private static final int BATCH_FORGET = 42;

  private static final int ENOENT = 2;
  private static final int ENOSYS = 38;
  private static final int ENOTEMPTY = 39;
  private static final int FATTR_SIZE = 8;
  private static final int REQUEST_HEADER_BYTES = 40;
  private static final int WRITE_HEADER_BYTES = 40;
  private static final int REPLY_HEADER_BYTES = 16;
  private static final int BUFFER_BYTES = 2 * FuseCodec.MAX_TRANSFER_BYTES;

  // A slow fsync widens the window in which a premature acknowledgement is caught.
  private static final Executor AFTER_SYNC_LATENCY =
      CompletableFuture.delayedExecutor(5, MILLISECONDS, Runnable::run);

  private final VolatileFileSystem fileSystem;
  private final Path mountDirectory;
  private final int descriptor = Libc.open(Disk.FUSE_DEVICE.toString(), Libc.O_RDWR);
  private final MemorySegment requestBuffer = Arena.global().allocate(BUFFER_BYTES);
  private final MemorySegment replyBuffer = Arena.global().allocate(BUFFER_BYTES);
  private final Map<Long, Inode> referencedInodes = new HashMap<>();
  private final Multiset<Long> lookupCounts = HashMultiset.create();
  private final Map<Long, List<Map.Entry<String, Inode>>> openDirectories = new HashMap<>();
  private volatile boolean isUnmounted;

  private FuseServer(VolatileFileSystem fileSystem, Path mountDirectory) {
    this.fileSystem = fileSystem;
    this.mountDirectory = mountDirectory;
    referencedInodes.put(VolatileFileSystem.ROOT_INODE_NUMBER, fileSystem.getRoot());
    Libc.mount(
        "fuse", mountDirectory, "fd=%d,rootmode=40000,user_id=0,group_id=0".formatted(descriptor));
  }

  static FuseServer mountFileSystem(VolatileFileSystem fileSystem, Path mountDirectory) {
    var server = new FuseServer(fileSystem, mountDirectory);
    Thread.ofPlatform().daemon().name("fuse").start(server::serveRequests);
    return server;
  }

  void unmountFileSystem() {
    isUnmounted = true;
    Libc.unmount(mountDirectory);
  }

  private void serveRequests() {
    try {
      while (true) {
        int lengthBytes = Libc.read(descriptor, requestBuffer);
        if (lengthBytes > 0) {
          synchronized (fileSystem) {
            handleRequest(requestBuffer.asSlice(0, lengthBytes));
          }
        }
      }
    } catch (UncheckedIOException failure) {
      if (!isUnmounted) {
        throw failure;
      }
    }
  }

  private void handleRequest(MemorySegment message) {
    ByteBuffer header = asBuffer(message);
    int opcode = header.getInt(4);
    long requestId = header.getLong(8);
    long inodeNumber = header.getLong(16);
    ByteBuffer request = asBuffer(message.asSlice(REQUEST_HEADER_BYTES));
    switch (opcode) {
      case INTERRUPT -> {}
      case FORGET -> forgetInode(inodeNumber, request.getLong());
      case BATCH_FORGET -> {
        request.position(8);
        while (request.hasRemaining()) {
          forgetInode(request.getLong(), request.getLong());
        }
      }
      case FSYNC, FSYNCDIR -> {
        Inode inode = getInode(inodeNumber);
        AFTER_SYNC_LATENCY.execute(() -> completeSync(requestId, inode));
      }
      default -> {
        ByteBuffer reply = asBuffer(replyBuffer.asSlice(REPLY_HEADER_BYTES));
        int errno = 0;
        try {
          executeOperation(opcode, requestId, inodeNumber, request, reply);
        } catch (NoSuchFileException failure) {
          errno = ENOENT;
        } catch (DirectoryNotEmptyException failure) {
          errno = ENOTEMPTY;
        } catch (UnsupportedOperationException failure) {
          errno = ENOSYS;
        }
        sendReply(requestId, errno, reply.position());
      }
    }
  }

  private void executeOperation(
      int opcode, long requestId, long number, ByteBuffer request, ByteBuffer reply)
      throws NoSuchFileException, DirectoryNotEmptyException {
    switch (opcode) {
      case INIT -> FuseCodec.writeInit(reply);
      case STATFS -> FuseCodec.writeStatistics(reply);
      case GETATTR -> FuseCodec.writeAttributes(reply, getInode(number));
      case SETATTR -> {
        if ((request.getInt(0) & FATTR_SIZE) != 0) {
          getFile(number).resize(request.getLong(16));
        }
        FuseCodec.writeAttributes(reply, getInode(number));
      }
      case LOOKUP -> writeEntry(reply, fileSystem.lookUp(getDirectory(number), readName(request)));
      case MKDIR ->
          writeEntry(
              reply,
              fileSystem.createDirectory(getDirectory(number), readName(request.position(8))));
      case CREATE -> {
        writeEntry(
            reply, fileSystem.createFile(getDirectory(number), readName(request.position(16))));
        FuseCodec.writeOpen(reply, 0);
      }
      case LINK ->
          writeEntry(
              reply,
              fileSystem.link(
                  getInode(request.getLong()), getDirectory(number), readName(request)));
      case UNLINK, RMDIR -> fileSystem.unlink(getDirectory(number), readName(request));
      case RENAME -> {
        DirectoryInode newParent = getDirectory(request.getLong());
        fileSystem.rename(getDirectory(number), readName(request), newParent, readName(request));
      }
      case OPEN -> FuseCodec.writeOpen(reply, 0);
      case RELEASE -> {}
      case READ -> getFile(number).read(request.getLong(8), request.getInt(16), reply);
      case WRITE -> {
        getFile(number).write(request.getLong(8), request.position(WRITE_HEADER_BYTES));
        reply.putInt(request.getInt(16)).putInt(0);
      }
      case OPENDIR -> {
        openDirectories.put(
            requestId, List.copyOf(Map.copyOf(getDirectory(number).getEntries()).entrySet()));
        FuseCodec.writeOpen(reply, requestId);
      }
      case READDIR ->
          listEntries(
              request.getLong(0), (int) request.getLong(8), reply.limit(request.getInt(16)));
      case RELEASEDIR -> openDirectories.remove(request.getLong(0));
      default -> throw new UnsupportedOperationException("opcode=" + opcode);
    }
  }

  private void listEntries(long handle, int firstIndex, ByteBuffer reply) {
    List<Map.Entry<String, Inode>> entries = requireNonNull(openDirectories.get(handle));
    for (int index = firstIndex; index < entries.size(); index++) {
      Map.Entry<String, Inode> entry = entries.get(index);
      if (!FuseCodec.writeDirectoryEntry(reply, entry.getKey(), entry.getValue(), index + 1L)) {
        return;
      }
    }
  }

  private void completeSync(long requestId, Inode inode) {
    synchronized (fileSystem) {
      fileSystem.sync(inode);
      sendReply(requestId, 0, 0);
    }
  }

  private void sendReply(long requestId, int errno, int bodyBytes) {
    int lengthBytes = REPLY_HEADER_BYTES + bodyBytes;
    asBuffer(replyBuffer).putInt(lengthBytes).putInt(-errno).putLong(requestId);
    Libc.write(descriptor, replyBuffer.asSlice(0, lengthBytes));
  }

  private void writeEntry(ByteBuffer reply, Inode inode) {
    referencedInodes.put(inode.getNumber(), inode);
    lookupCounts.add(inode.getNumber());
    FuseCodec.writeEntry(reply, inode);
  }

  private void forgetInode(long number, long lookupCount) {
    if (lookupCounts.remove(number, (int) lookupCount) == lookupCount) {
      referencedInodes.remove(number);
    }
  }

  private Inode getInode(long number) {
    return requireNonNull(referencedInodes.get(number));
  }

  private FileInode getFile(long number) {
    return (FileInode) getInode(number);
  }

  private DirectoryInode getDirectory(long number) {
    return (DirectoryInode) getInode(number);
  }

  private static ByteBuffer asBuffer(MemorySegment segment) {
    return segment.asByteBuffer().order(ByteOrder.nativeOrder());
  }
}

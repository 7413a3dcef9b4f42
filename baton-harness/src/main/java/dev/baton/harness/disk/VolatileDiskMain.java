package dev.baton.harness.disk;

import dev.baton.harness.system.HelperProcess;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Serves one volatile disk, mounted at the directory that the argument names. Each request is a
 * power loss. It is a process of its own because a process that is killed while it accesses its own
 * FUSE mount never exits.
 */
public final class VolatileDiskMain {
  private final VolatileFileSystem fileSystem = new VolatileFileSystem();
  private final Path mountDirectory;
  private FuseServer server;

  private VolatileDiskMain(Path mountDirectory) {
    this.mountDirectory = mountDirectory;
    server = FuseServer.mountFileSystem(fileSystem, mountDirectory);
  }

  public static void main(String[] arguments) throws IOException {
    var disk = new VolatileDiskMain(Path.of(arguments[0]));
    HelperProcess.serveRequests("mounted", _ -> Integer.toString(disk.discardUnsyncedChanges()));
  }

  /** Mounts the disk again, so that the kernel drops its cached names, sizes and pages. */
  private int discardUnsyncedChanges() {
    server.unmountFileSystem();
    int changeCount;
    synchronized (fileSystem) {
      changeCount = fileSystem.discardUnsyncedChanges();
    }
    server = FuseServer.mountFileSystem(fileSystem, mountDirectory);
    return changeCount;
  }
}

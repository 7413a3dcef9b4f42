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
  private VolatileDiskMain() {}

  public static void main(String[] arguments) throws IOException {
    var server = new FuseServer(Path.of(arguments[0]));
    Thread.ofPlatform().daemon().name("fuse").start(server);
    HelperProcess.serveRequests("mounted", _ -> Integer.toString(server.discardUnsyncedChanges()));
  }
}

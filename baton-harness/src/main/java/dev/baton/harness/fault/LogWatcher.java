package dev.baton.harness.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import dev.baton.harness.cluster.Host;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Searches what servers have logged since this object was created. */
final class LogWatcher {
  private final List<ByteSource> newOutputs = new ArrayList<>();

  LogWatcher(List<Host> hosts) throws IOException {
    for (Host host : hosts) {
      ByteSource log = MoreFiles.asByteSource(host.getServer().getLogFile());
      newOutputs.add(log.slice(log.size(), Integer.MAX_VALUE));
    }
  }

  boolean hasMatch(Pattern pattern) throws IOException {
    for (ByteSource output : newOutputs) {
      if (pattern.matcher(output.asCharSource(UTF_8).read()).find()) {
        return true;
      }
    }
    return false;
  }
}

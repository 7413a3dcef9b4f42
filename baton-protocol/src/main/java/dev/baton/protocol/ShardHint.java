package dev.baton.protocol;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The header with which a server that lacks a task's shard names the one in its region that has it.
 *
 * @param address the other server's HOST:PORT in the cluster's configuration
 */
public record ShardHint(String address, int shard, int shardCount) {
  public static final String HEADER_NAME = "baton-shard-server";

  private static final Pattern HEADER =
      Pattern.compile("([^;]+); shard=(\\d{1,4}); shard_count=(\\d{1,4})");

  /** Returns null for a malformed header. */
  public static @Nullable ShardHint parseHeader(String header) {
    Matcher match = HEADER.matcher(header);
    if (!match.matches()) {
      return null;
    }
    var hint =
        new ShardHint(
            match.group(1), Integer.parseInt(match.group(2)), Integer.parseInt(match.group(3)));
    return hint.shard() < hint.shardCount() ? hint : null;
  }

  public String formatHeader() {
    return address + "; shard=" + shard + "; shard_count=" + shardCount;
  }
}

package dev.baton.server.http.endpoint;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import com.google.protobuf.ByteString;
import dev.baton.server.http.exchange.ApiException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How far a listing has read. Only a window of shards is open at a time, which bounds the size of
 * the page token and the number of concurrent queries for any shard count.
 */
final class ListingPosition {
  private static final int WINDOW_SHARD_COUNT = 64;
  private static final BaseEncoding CURSOR_ENCODING = BaseEncoding.base64Url().omitPadding();

  private final int shardCount;
  private final ByteString filter;
  private final Map<Integer, ByteString> cursorsByShard = new TreeMap<>();
  private int openedShardCount;

  /** Starts at {@code pageToken}, which must be empty or from a listing with the same filter. */
  ListingPosition(int shardCount, ByteString filter, String pageToken) {
    this.shardCount = shardCount;
    this.filter = filter;
    if (!pageToken.isEmpty()) {
      try {
        decodeToken(pageToken);
      } catch (IllegalArgumentException e) {
        throw ApiException.rejectRequest(
            "page_token is not the next_page_token of a listing with the same filters");
      }
    }
  }

  /** Fills the window, and returns the cursor of each open shard. */
  Map<Integer, ByteString> openShards() {
    while (cursorsByShard.size() < WINDOW_SHARD_COUNT && openedShardCount < shardCount) {
      cursorsByShard.put(openedShardCount++, ByteString.EMPTY);
    }
    return new TreeMap<>(cursorsByShard);
  }

  void advanceShard(int shard, ByteString cursor) {
    cursorsByShard.put(shard, cursor);
  }

  void closeShard(int shard) {
    cursorsByShard.remove(shard);
  }

  boolean isAtEnd() {
    return cursorsByShard.isEmpty() && openedShardCount == shardCount;
  }

  /** Returns {@code OPENED_COUNT(.SHARD.CURSOR)*.CHECKSUM}, or null at the end. */
  @Nullable String encodeToken() {
    if (isAtEnd()) {
      return null;
    }
    var token = new StringBuilder().append(openedShardCount);
    cursorsByShard.forEach(
        (shard, cursor) ->
            token.append("." + shard + "." + CURSOR_ENCODING.encode(cursor.toByteArray())));
    var checksum = Hashing.crc32c().newHasher().putBytes(filter.toByteArray());
    return token + "." + checksum.putUnencodedChars(token).hash();
  }

  private void decodeToken(String token) {
    List<String> parts = Splitter.on('.').splitToList(token);
    openedShardCount = Integer.parseInt(parts.getFirst());
    checkArgument(openedShardCount >= 0 && openedShardCount <= shardCount);
    for (int index = 1; index + 2 < parts.size(); index += 2) {
      int shard = Integer.parseInt(parts.get(index));
      checkArgument(shard >= 0 && shard < openedShardCount);
      advanceShard(shard, ByteString.copyFrom(CURSOR_ENCODING.decode(parts.get(index + 1))));
    }
    checkArgument(token.equals(encodeToken()));
  }
}

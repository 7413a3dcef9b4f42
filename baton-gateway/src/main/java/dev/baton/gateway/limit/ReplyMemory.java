package dev.baton.gateway.limit;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the reply bodies of all providers, from their first byte until they are saved. It is
 * thread-safe.
 */
public final class ReplyMemory {
  private static final int MAX_SMALL_BODY_BYTES = 64 << 10;

  /** A result up to this size takes about as much memory as its open call did. */
  private static final int MAX_UNTRACKED_BODY_BYTES = 2 << 10;

  private final long maxBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  // Weak keys compare by identity, and release the bodies that a stopped replica has dropped.
  private final Cache<ByteString, Integer> unsavedBodies =
      CacheBuilder.newBuilder()
          .weakKeys()
          .<ByteString, Integer>removalListener(
              entry -> releaseBytes(requireNonNull(entry.getValue())))
          .build();

  /** The part of the memory that one kind of request may use. Small bodies may use all of it. */
  public final class Quota {
    private final long maxBytesForLargeBodies;

    private Quota(long maxBytesForLargeBodies) {
      this.maxBytesForLargeBodies = maxBytesForLargeBodies;
    }

    /**
     * Returns whether a body's reservation was changed from {@code reservedBytes} to {@code
     * bodyBytes}.
     */
    public boolean tryResize(int reservedBytes, int bodyBytes) {
      int addedBytes = bodyBytes - reservedBytes;
      long limitBytes = bodyBytes > MAX_SMALL_BODY_BYTES ? maxBytesForLargeBodies : maxBytes;
      if (usedBytes.addAndGet(addedBytes) <= limitBytes || addedBytes <= 0) {
        return true;
      }
      releaseBytes(addedBytes);
      unsavedBodies.cleanUp();
      return false;
    }

    public void releaseReservation(int reservedBytes) {
      releaseBytes(reservedBytes);
    }
  }

  public ReplyMemory(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** A query gets less than an effect, because its reply can always be fetched again. */
  public Quota createQuota(boolean isEffect) {
    return new Quota(maxBytes / 4 * (isEffect ? 3 : 1));
  }

  /** Counts the body of a finished exchange until {@link #releaseBody}. */
  public void retainBody(ByteString body) {
    if (body.size() > MAX_UNTRACKED_BODY_BYTES) {
      usedBytes.addAndGet(body.size());
      unsavedBodies.put(body, body.size());
    }
  }

  public void releaseBody(ByteString body) {
    if (body.size() > MAX_UNTRACKED_BODY_BYTES) {
      unsavedBodies.invalidate(body);
    }
  }

  private void releaseBytes(int byteCount) {
    usedBytes.addAndGet(-byteCount);
  }
}

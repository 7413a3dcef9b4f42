package dev.baton.storage.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** An operation on the database or the history files failed. */
public final class StoreException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  // RocksDB reports errno only as text. A failed write or sync leaves the existing files intact.
  private static final Pattern UNREADABLE_FILE =
      Pattern.compile("No such file|[Ww]hile [^:/]*read.*Input/output error");

  private final boolean corruption;

  StoreException(Path directory, RocksDBException cause) {
    super("The state store in %s failed: %s".formatted(directory, cause.getMessage()), cause);
    Status status = cause.getStatus();
    corruption =
        status != null
            && switch (status.getCode()) {
              case Corruption -> true;
              case IOError -> UNREADABLE_FILE.matcher(String.valueOf(cause.getMessage())).find();
              // InvalidArgument and NotSupported can occur on every replica, with intact files.
              default -> false;
            };
  }

  /** A history file's damage is no failure of the store. See {@link DamagedChunk}. */
  StoreException(Path directory, IOException cause) {
    super("The state store in %s failed: %s".formatted(directory, cause), cause);
    corruption = false;
  }

  /** Returns whether the database is damaged, as opposed to a condition such as a full disk. */
  public boolean isCorruption() {
    return corruption;
  }
}

package dev.baton.benchmarks.datapath;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A file of log entries and status reads, in the order in which one replica sees them. */
final class Recording {
  enum Kind {
    /** The value is a serialized log entry. */
    ENTRY,
    /** The value is a task ID. */
    STATUS_READ,
    /** The warm-up ends. There is no value. */
    MEASUREMENT_START,
    /** The last record. The value is the measured call count and payload bytes, as two longs. */
    TOTALS
  }

  @FunctionalInterface
  interface Visitor {
    void visitRecord(Kind kind, byte[] value) throws IOException;
  }

  static final class Writer implements Closeable {
    private final DataOutputStream output;

    Writer(Path file) throws IOException {
      output = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file), 1 << 20));
    }

    void writeRecord(Kind kind, byte[] value) {
      try {
        output.writeUTF(kind.name());
        output.writeInt(value.length);
        output.write(value);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void close() throws IOException {
      output.close();
    }
  }

  private Recording() {}

  static void readRecords(Path file, Visitor visitor) throws IOException {
    try (var input =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file), 1 << 20))) {
      Kind kind;
      do {
        kind = Kind.valueOf(input.readUTF());
        byte[] value = new byte[input.readInt()];
        input.readFully(value);
        visitor.visitRecord(kind, value);
      } while (kind != Kind.TOTALS);
    }
  }
}

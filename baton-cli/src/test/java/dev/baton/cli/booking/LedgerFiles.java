package dev.baton.cli.booking;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The directory in which the example's workers keep their ledger. */
record LedgerFiles(Path directory) {
  /** Makes the booking's writes fail, with a file at the path of its directory. */
  void blockWrites(String bookingId) throws IOException {
    Files.createFile(getBookingPath(bookingId));
  }

  void unblockWrites(String bookingId) throws IOException {
    Files.delete(getBookingPath(bookingId));
  }

  List<String> listEntries(String bookingId) throws IOException {
    List<String> entries = new ArrayList<>();
    if (Files.exists(getBookingPath(bookingId))) {
      try (var files = Files.newDirectoryStream(getBookingPath(bookingId))) {
        for (Path file : files) {
          entries.add(Files.readString(file));
        }
      }
    }
    return entries;
  }

  private Path getBookingPath(String bookingId) {
    return directory.resolve("booking-" + bookingId);
  }
}

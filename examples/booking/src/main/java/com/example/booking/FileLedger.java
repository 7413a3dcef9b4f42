package com.example.booking;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Keeps each entry in a file, so that the example needs no database. */
record FileLedger(Path directory) implements Ledger {
  @Override
  public void putEntry(String bookingId, String entryKey, String text) throws IOException {
    Path bookingDirectory =
        Files.createDirectories(
            directory.resolve("booking-" + URLEncoder.encode(bookingId, UTF_8)));
    Path draft = Files.writeString(Files.createTempFile(directory, "draft", null), text);
    Files.move(draft, bookingDirectory.resolve(entryKey), StandardCopyOption.ATOMIC_MOVE);
  }
}

package dev.baton.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads files for a search, which compression must not hide a payload from. */
public final class FileContents {
  private static final String ZSTD_MAGIC = "(\265/\375";

  private FileContents() {}

  public static String readUncompressedText(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    String text = new String(bytes, ISO_8859_1);
    if (file.toString().endsWith(".segment")) {
      return text + decompressEntries(bytes, text);
    }
    int offset = text.indexOf(ZSTD_MAGIC);
    if (offset < 0 || !file.getFileName().toString().startsWith("history")) {
      return text;
    }
    try (var blocks = new ZstdInputStream(new ByteArrayInputStream(bytes, offset, bytes.length))) {
      return new String(blocks.readAllBytes(), ISO_8859_1);
    }
  }

  /** The frame of a log entry follows its uncompressed size. */
  private static String decompressEntries(byte[] segment, String text) throws IOException {
    var entries = new StringBuilder();
    for (int offset = text.indexOf(ZSTD_MAGIC);
        offset >= 0;
        offset = text.indexOf(ZSTD_MAGIC, offset + 1)) {
      // The mark of a compressed entry, and the first byte of its size.
      if (text.startsWith("\0\0", offset - Integer.BYTES - 1)) {
        int entryBytes = ByteBuffer.wrap(segment).getInt(offset - Integer.BYTES);
        try (var frame =
            new ZstdInputStream(new ByteArrayInputStream(segment, offset, segment.length))) {
          entries.append(new String(frame.readNBytes(entryBytes), ISO_8859_1));
        }
      }
    }
    return entries.toString();
  }
}

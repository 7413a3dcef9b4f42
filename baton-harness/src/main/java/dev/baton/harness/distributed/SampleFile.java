package dev.baton.harness.distributed;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.baton.harness.check.ResourceSample;
import dev.baton.harness.cluster.RunDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.Consumer;

/** Appends samples as JSON lines, in the run's clock, so that a crash loses only the last ones. */
record SampleFile(RunDirectory directory, ClockOffset clock) implements Consumer<ResourceSample> {
  static final String FILE_NAME = "resources.jsonl";
  private static final ObjectMapper MAPPER = new ObjectMapper();

  @Override
  public void accept(ResourceSample sample) {
    appendLine(FILE_NAME, sample, sample.timeNanos());
  }

  void appendHostSample(HostSample sample) {
    appendLine(HostSample.FILE_NAME, sample, sample.timeNanos());
  }

  private void appendLine(String fileName, Object sample, long timeNanos) {
    ObjectNode line = MAPPER.valueToTree(sample);
    line.put("timeNanos", timeNanos + clock.offsetNanos());
    try {
      Files.writeString(
          directory.root().resolve(fileName),
          line + "\n",
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static <T> List<T> readSamples(Path file, Class<T> type) throws IOException {
    try (var samples = MAPPER.readerFor(type).<T>readValues(file.toFile())) {
      return samples.readAll();
    }
  }
}

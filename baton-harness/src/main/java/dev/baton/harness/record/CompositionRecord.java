package dev.baton.harness.record;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the clients of a scenario's composition have sent and seen.
 *
 * @param listedLegIds all children of bookings that a listing has found
 * @param statusesByTaskId the final status of each task that the other fields lead to, if it exists
 */
public record CompositionRecord(
    int legCount,
    List<Booking> bookings,
    List<Schedule> schedules,
    List<String> listedLegIds,
    Map<String, JsonNode> statusesByTaskId) {
  private static final String FILE_NAME = "composition.json";

  /**
   * A booking whose start was acknowledged.
   *
   * @param finishedNanos when its client first saw that it had finished, or null
   */
  public record Booking(
      String taskId, boolean isCancelled, List<Update> updates, @Nullable Long finishedNanos) {}

  /** An update whose value is its ID, and the result of each request that delivered it. */
  public record Update(String updateId, List<String> results) {}

  /** A schedule that is due every second, and certainly existed between the two Unix times. */
  public record Schedule(
      String scheduleId, long createdSeconds, long deletedSeconds, List<String> taskIds) {}

  /** Returns null if the run had no composition. */
  public static @Nullable CompositionRecord readFile(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    return Files.exists(file)
        ? new ObjectMapper().readValue(file.toFile(), CompositionRecord.class)
        : null;
  }

  public void writeFile(Path directory) throws IOException {
    new ObjectMapper().writeValue(directory.resolve(FILE_NAME).toFile(), this);
  }
}

package dev.baton.harness.scenario;

import com.google.common.io.MoreFiles;
import dev.baton.harness.cluster.RunDirectory;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One run of a scenario.
 *
 * @param cores the cores that the run may use; empty if they are not known
 * @param outputDirectory where logs and records are kept; if null, they are kept only on failure
 */
public record RunRequest(
    String name,
    URI scenario,
    ScenarioOverrides overrides,
    List<Integer> cores,
    @Nullable Path outputDirectory,
    @Nullable Path reportFile,
    @Nullable Path chartFile) {

  /** Creates the output directories, so that a bad path fails before the run and not after it. */
  void prepareOutputs() throws IOException {
    if (outputDirectory != null) {
      RunDirectory.createDirectory(outputDirectory);
    }
    if (reportFile != null) {
      MoreFiles.createParentDirectories(reportFile);
    }
    if (chartFile != null) {
      MoreFiles.createParentDirectories(chartFile);
    }
  }

  Scenario loadScenario() {
    return ScenarioLoader.loadScenario(scenario, overrides);
  }
}

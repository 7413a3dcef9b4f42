package dev.baton.journal;

import static dev.baton.journal.TestCluster.NODE_NAMES;
import static dev.baton.journal.TestCluster.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.journal.file.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores copies of running servers, whose stores were copied later than every log. */
class NewerStoreTest extends ClusterTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"c", "a,b,c"})
  void continuesFromStoreThatIsAheadOfIntactLogs(String nodeNames) throws IOException {
    List<Long> storedValues = restoreLogsAndMoveStoresAside();
    for (String name : nodeNames.split(",", -1)) {
      installNewerStore(name);
    }

    cluster.startAllNodes();

    assertNewValueFollows(storedValues);
  }

  @Test
  void deletesNewerStoreOnceTwoVotersHaveContinuedWithoutIt() throws IOException {
    restoreLogsAndMoveStoresAside();
    cluster.startAllNodes();
    NODE_NAMES.forEach(this::awaitValues);
    List<Long> restoredValues = awaitValues("a");
    cluster.cutPower(List.of("c"));
    installNewerStore("c");

    cluster.startNode("c");

    assertNewValueFollows(restoredValues);
  }

  /** Returns the values in the newer stores, and leaves every node stopped. */
  private List<Long> restoreLogsAndMoveStoresAside() throws IOException {
    cluster.cutPower(NODE_NAMES);
    for (String name : NODE_NAMES) {
      cluster.backUpDisk(name);
    }
    cluster.startAllNodes();
    cluster.commitValues(30);
    NODE_NAMES.forEach(this::awaitValues);
    List<Long> storedValues = awaitValues("c");
    NODE_NAMES.forEach(cluster::saveSnapshot);
    cluster.cutPower(NODE_NAMES);
    for (String name : NODE_NAMES) {
      Files.move(getStoreDirectory(name), root.resolve(name + "-shards"));
      cluster.restoreDisk(name);
    }
    return storedValues;
  }

  private void installNewerStore(String name) throws IOException {
    FileOperations.deleteDirectory(getStoreDirectory(name));
    Files.move(root.resolve(name + "-shards"), getStoreDirectory(name));
  }

  private Path getStoreDirectory(String name) {
    return cluster.getDataDirectory(name).resolve("shards");
  }

  private void assertNewValueFollows(List<Long> earlierValues) {
    cluster.commitValues(1);
    awaitCondition().until(() -> NODE_NAMES.stream().allMatch(cluster::hasJoinedLog));
    var expectedValues = new ArrayList<>(awaitValues("a"));
    assertThat(expectedValues)
        .containsSequence(earlierValues)
        .hasSizeGreaterThan(earlierValues.size());
    NODE_NAMES.forEach(name -> assertThat(awaitValues(name)).isEqualTo(expectedValues));
  }
}

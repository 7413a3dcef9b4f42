package dev.baton.replica;

import dev.baton.testsupport.FileDamage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Damages one file of a node that holds one of the two copies of the latest writes. */
class FileDamageTest extends ClusterTestBase {
  private static final long SEED = 25;

  @ParameterizedTest
  @EnumSource(FileDamage.class)
  void losesNoAcknowledgedWrite(FileDamage damage) throws IOException {
    var random = new Random(SEED);
    for (String namePart :
        List.of(
            ".segment",
            "bounds",
            ".sst",
            "history-",
            "MANIFEST",
            "CURRENT",
            "OPTIONS",
            "IDENTITY")) {
      cluster.commitUntilLogIsTruncated();
      cluster.crashNode("a");
      Map<Path, byte[]> oldContents = new HashMap<>();
      for (Path file : cluster.listFiles("a", namePart)) {
        oldContents.put(file, Files.readAllBytes(file));
      }
      cluster.startNode("a");
      cluster.assertNoLossOnAnyNode();
      cluster.network.isolateNode("c");
      cluster.commitValues(10);
      cluster.network.isolateNode("b");
      cluster.cutPower(List.of("a"));

      List<Path> files = cluster.listFiles("a", namePart);
      Path file = files.get(random.nextInt(files.size()));
      damage.damageFile(file, oldContents.getOrDefault(file, new byte[0]), random);
      cluster.startNodeWithConfirmedDisk("a");
      cluster.network.reconnectNode("c");

      // If the node votes, the majority without the other copy must have every write.
      if (cluster.hasJoinedLog("a")) {
        cluster.assertNoLoss("c");
      }
      cluster.network.reconnectNode("b");
      cluster.assertNoLossOnAnyNode();
    }
  }
}

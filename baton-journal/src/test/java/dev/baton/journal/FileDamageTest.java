package dev.baton.journal;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Damages one file of a node that holds one of the two copies of the latest writes. */
class FileDamageTest extends ClusterTestBase {
  private static final long SEED = 25;

  enum Damage {
    DELETION,
    TRUNCATION,
    CORRUPTION,
    ROLLBACK
  }

  @ParameterizedTest
  @EnumSource(Damage.class)
  void losesNoAcknowledgedWrite(Damage damage) throws IOException {
    var random = new Random(SEED);
    for (String namePart :
        List.of(".segment", "bounds", ".sst", ".blob", "MANIFEST", "CURRENT", "OPTIONS")) {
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
      damageFile(file, damage, oldContents.getOrDefault(file, new byte[0]), random);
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

  private static void damageFile(Path file, Damage damage, byte[] oldContents, Random random)
      throws IOException {
    byte[] contents = Files.readAllBytes(file);
    // A flush that the crash interrupted can leave an empty file.
    int offset = random.nextInt(Math.max(1, contents.length));
    switch (damage) {
      case DELETION -> Files.delete(file);
      case TRUNCATION -> Files.write(file, Arrays.copyOf(contents, offset));
      case CORRUPTION -> {
        byte[] changedContents = Arrays.copyOf(contents, Math.max(1, contents.length));
        changedContents[offset] ^= 1;
        Files.write(file, changedContents);
      }
      case ROLLBACK -> Files.write(file, oldContents);
    }
  }
}

package dev.baton.replica.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.storage.log.Marker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MarkerGenerationsTest {
  private record Machine(String nodeName, MarkerGenerations generations) {
    boolean sendEnvelope(Machine recipient, boolean includesTable) throws IOException {
      return recipient.generations.recordEnvelope(
          nodeName, generations.describeGenerations(recipient.nodeName, includesTable));
    }

    boolean sendEnvelope(Machine recipient) throws IOException {
      return sendEnvelope(recipient, /* includesTable= */ false);
    }
  }

  private final List<Marker> markers = new ArrayList<>();

  @TempDir Path root;

  @AfterEach
  void closeMarkers() throws IOException {
    for (Marker marker : markers) {
      marker.close();
    }
  }

  @Test
  void fencesOriginalMachineAlthoughReplacementHasEarlierClock() throws IOException {
    Machine original = startMachine("a", 2_000);
    Machine peer = startMachine("b", 2_000);
    assertThat(original.sendEnvelope(peer)).isTrue();
    Machine replacement = startMachine("a", 1_000);

    assertThat(replacement.sendEnvelope(peer)).isFalse();
    assertThat(peer.sendEnvelope(replacement)).isFalse();
    assertThat(replacement.generations.isReplaced()).isTrue();
    replacement.generations.renewMarker();

    assertThat(replacement.sendEnvelope(peer)).isTrue();
    assertThat(replacement.generations.isReplaced()).isFalse();
    assertThat(original.sendEnvelope(peer)).isFalse();
  }

  @Test
  void learnsOfReplacementFromTableOfThirdNode() throws IOException {
    Machine original = startMachine("a", 1_000);
    Machine peer = startMachine("b", 1_000);
    Machine newVoter = startMachine("c", 3_000);
    assertThat(startMachine("a", 2_000).sendEnvelope(peer)).isTrue();

    assertThat(peer.sendEnvelope(newVoter, /* includesTable= */ true)).isTrue();

    assertThat(original.sendEnvelope(newVoter)).isFalse();
  }

  @Test
  void keepsMarkerAfterEnvelopeOfReplacedMachine() throws IOException {
    Machine original = startMachine("a", 1_000);
    assertThat(startMachine("b", 9_000).sendEnvelope(original)).isTrue();
    Machine peer = startMachine("b", 2_000);
    assertThat(startMachine("a", 2_000).sendEnvelope(peer)).isTrue();

    assertThat(original.sendEnvelope(peer)).isFalse();

    assertThat(peer.generations.isReplaced()).isFalse();
  }

  private Machine startMachine(String nodeName, long wallMillis) throws IOException {
    var marker = new Marker(root.resolve("marker-" + markers.size()));
    markers.add(marker);
    Path durablePath = root.resolve("generations-" + markers.size());
    return new Machine(
        nodeName, new MarkerGenerations(nodeName, marker, 1, durablePath, () -> wallMillis));
  }
}

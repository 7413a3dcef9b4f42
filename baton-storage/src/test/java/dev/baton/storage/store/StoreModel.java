package dev.baton.storage.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import dev.baton.core.port.EventRun;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.port.StateReader;
import dev.baton.core.state.InMemoryStateStore;
import dev.baton.core.state.StateKeys;
import dev.baton.protocol.HistoryEvent;
import dev.baton.storage.FileContents;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The expected contents of a store. Each payload has a marker that a search of the files can find.
 */
final class StoreModel {
  private static final Pattern MARKER_PATTERN = Pattern.compile("<secret-\\d+>");
  private static final byte[] END_KEY = {0x7f};

  private final InMemoryStateStore expected;
  private int lastMarkerNumber;

  StoreModel() {
    this(new InMemoryStateStore());
  }

  private StoreModel(InMemoryStateStore expected) {
    this.expected = expected;
  }

  StoreModel createCopy() {
    return new StoreModel(expected.createCopy());
  }

  long getAppliedIndex() {
    return expected.getAppliedIndex();
  }

  /** Applies {@code mutations} as the next entry. */
  void applyMutations(List<Mutation> mutations) {
    expected.write(getAppliedIndex() + 1, mutations);
  }

  /** Appends two events to the history of {@code instance}, and returns them. */
  EventRun appendEvents(long instance, boolean isTaskLive) {
    int sequence = listEvents(instance).size();
    var run =
        new EventRun(
            instance,
            sequence,
            List.of(
                ByteBuffer.wrap(createEvent(instance, sequence, 10).value()),
                ByteBuffer.wrap(createEvent(instance, sequence + 1, 500).value())),
            isTaskLive);
    expected.appendEvents(List.of(run));
    return run;
  }

  boolean hasContentsOf(StateReader store) {
    return listRecords(store).equals(listRecords(expected));
  }

  Mutation createEvent(long instance, int sequence, int paddingBytes) {
    var event = HistoryEvent.newBuilder().setSequence(sequence);
    event
        .getStepCompletedBuilder()
        .setAttemptCount(1)
        .getResultBuilder()
        .setValue(ByteString.copyFromUtf8(createMarker() + "x".repeat(paddingBytes)));
    return new Mutation(
        Keyspace.HISTORY,
        StateKeys.encodeEventKey(instance, sequence),
        event.build().toByteArray());
  }

  Mutation createSignalValue(long instance) {
    return new Mutation(
        Keyspace.INDEX,
        StateKeys.encodeSignalValueKey(instance, 0),
        createMarker().getBytes(UTF_8));
  }

  List<Mutation> listDeletions(long instance) {
    var deletions = new ArrayList<Mutation>();
    deletions.add(new Mutation(Keyspace.INDEX, StateKeys.encodeSignalValueKey(instance, 0), null));
    expected.scan(
        Keyspace.HISTORY,
        StateKeys.encodeEventKey(instance, 0),
        StateKeys.encodeEventKey(instance + 1, 0),
        (key, _) -> deletions.add(new Mutation(Keyspace.HISTORY, key, null)));
    return deletions;
  }

  List<byte[]> listEvents(long instance) {
    var events = new ArrayList<byte[]>();
    expected.scan(
        Keyspace.HISTORY,
        StateKeys.encodeEventKey(instance, 0),
        StateKeys.encodeEventKey(instance + 1, 0),
        (_, event) -> events.add(event));
    return events;
  }

  void assertContents(StateReader store) {
    assertThat(listRecords(store)).isEqualTo(listRecords(expected));
  }

  /** Asserts that the files hold each retained payload, and no other. */
  void assertPayloadsInFiles(Path directory) throws IOException {
    var markers = new TreeSet<String>();
    for (Path file : MoreFiles.listFiles(directory)) {
      try {
        markers.addAll(findMarkers(FileContents.readUncompressedText(file)));
      } catch (NoSuchFileException _) {
        // A compaction has replaced the file.
      }
    }
    assertThat(markers).isEqualTo(findMarkers(listRecords(expected).toString()));
  }

  private String createMarker() {
    return "<secret-" + ++lastMarkerNumber + ">";
  }

  private static Set<String> findMarkers(String text) {
    return MARKER_PATTERN
        .matcher(text)
        .results()
        .map(match -> match.group())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static List<String> listRecords(StateReader store) {
    var records = new ArrayList<String>();
    BiPredicate<byte[], byte[]> visitor =
        (key, value) ->
            records.add(
                HexFormat.of().formatHex(key) + new String(value, StandardCharsets.ISO_8859_1));
    store.scan(Keyspace.INDEX, new byte[0], END_KEY, visitor);
    store.scan(Keyspace.HISTORY, new byte[0], END_KEY, visitor);
    store.scanOutlines(new byte[0], END_KEY, visitor);
    return records;
  }
}

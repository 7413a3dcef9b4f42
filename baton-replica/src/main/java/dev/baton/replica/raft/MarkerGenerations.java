package dev.baton.replica.raft;

import dev.baton.replica.format.GenerationTable;
import dev.baton.replica.format.RaftGenerations;
import dev.baton.storage.file.ChecksummedFile;
import dev.baton.storage.log.Marker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;

/**
 * Fences the marker of a machine that another has replaced under the same node name.
 *
 * <p>A marker shows that its disk was not rolled back, but not that no other disk has voted under
 * that name. So each marker has a generation, which increases whenever a node starts without a
 * joined shard. A replica joins only with the answers of all other voters, and they save its
 * generation before they answer. Every later quorum with the old machine therefore includes a
 * server that drops its envelopes, and whose own envelopes make it revoke its marker.
 *
 * <p>The table beside the marker is written before an envelope is admitted. Its copy in the data
 * directory follows in the background, and matters only to a confirmed disk, which does not rejoin.
 *
 * <p>Only {@link #syncTable} may run on another thread than the Raft thread.
 */
public final class MarkerGenerations {
  /** Two machines that exceed the same generation must not choose equal ones. */
  private static final int RANDOM_BIT_COUNT = 20;

  private final String nodeName;
  private final Marker marker;
  private final int shardCount;
  private final LongSupplier wallClock;
  private final ChecksummedFile markerFile;
  private final ChecksummedFile durableFile;

  /** 0 for a marker whose generation is unknown. */
  private long ownGeneration;

  /** The highest generation of this node's name that any table or envelope has shown. */
  private long latestGeneration;

  /** Invariant: it equals the content of {@code markerFile}. */
  private volatile GenerationTable table = GenerationTable.getDefaultInstance();

  private GenerationTable syncedTable;

  /** The generation of each peer's last admitted envelope, until a higher one is known. */
  private final Map<String, Long> admittedGenerationsByName = new HashMap<>();

  private final Set<String> supersededNames = new HashSet<>();

  /**
   * Loads the tables. It must precede the recovery of the log, which applies a confirmation to
   * {@code marker}.
   */
  public MarkerGenerations(
      String nodeName, Marker marker, int shardCount, Path durablePath, LongSupplier wallClock)
      throws IOException {
    this.nodeName = nodeName;
    this.marker = marker;
    this.shardCount = shardCount;
    this.wallClock = wallClock;
    Path markerPath = marker.getFile();
    markerFile =
        new ChecksummedFile(
            markerPath.resolveSibling(markerPath.getFileName() + ".generations"),
            /* isDurable= */ false);
    durableFile = new ChecksummedFile(durablePath, /* isDurable= */ true);
    GenerationTable markerTable = readTable(markerFile);
    syncedTable = readTable(durableFile);
    var generationsByName = new HashMap<>(syncedTable.getGenerationByNameMap());
    mergeGenerations(generationsByName, markerTable.getGenerationByNameMap());
    latestGeneration = generationsByName.getOrDefault(nodeName, 0L);
    saveTable(
        generationsByName,
        marker.hasJoinedShard(shardCount)
            ? markerTable.getGenerationByNameOrDefault(nodeName, 0)
            : createGeneration());
  }

  /** Saves the generations of an envelope, and returns whether its sender's marker is current. */
  boolean recordEnvelope(String senderName, RaftGenerations generations) throws IOException {
    long knownGeneration = table.getGenerationByNameOrDefault(senderName, 0);
    if (generations.getSender() < knownGeneration) {
      return false;
    }
    if (generations.getSender() > knownGeneration || generations.hasTable()) {
      var generationsByName = new HashMap<>(table.getGenerationByNameMap());
      mergeGenerations(generationsByName, generations.getTable().getGenerationByNameMap());
      generationsByName.put(senderName, generations.getSender());
      saveTable(generationsByName, ownGeneration);
      admittedGenerationsByName.forEach(
          (name, generation) -> {
            if (generation < table.getGenerationByNameOrDefault(name, 0)) {
              supersededNames.add(name);
            }
          });
      admittedGenerationsByName.keySet().removeAll(supersededNames);
    }
    if (generations.getRecipient() > ownGeneration) {
      latestGeneration = Math.max(latestGeneration, generations.getRecipient());
      return false;
    }
    admittedGenerationsByName.putIfAbsent(senderName, generations.getSender());
    return true;
  }

  /** Returns, once, each peer whose admitted envelopes have turned out to be of an old marker. */
  List<String> takeSupersededNames() {
    List<String> names = List.copyOf(supersededNames);
    supersededNames.clear();
    return names;
  }

  /** Returns whether another machine has started under this node's name since its marker did. */
  boolean isReplaced() {
    return latestGeneration > ownGeneration;
  }

  /** Makes every shard rejoin in a new generation. No replica may run or have pending writes. */
  void renewMarker() throws IOException {
    marker.revokeJoins(shardCount);
    saveTable(new HashMap<>(table.getGenerationByNameMap()), createGeneration());
  }

  /**
   * Returns the generations for an envelope.
   *
   * @param includesTable for a recipient that rejoins, and may never hear from some of the voters
   */
  RaftGenerations describeGenerations(String recipientName, boolean includesTable) {
    RaftGenerations.Builder generations =
        RaftGenerations.newBuilder()
            .setSender(ownGeneration)
            .setRecipient(table.getGenerationByNameOrDefault(recipientName, 0));
    return (includesTable ? generations.setTable(table) : generations).build();
  }

  /** Copies the table to the data directory, if it has changed. */
  public void syncTable() throws IOException {
    GenerationTable currentTable = table;
    if (!currentTable.equals(syncedTable)) {
      durableFile.writeContent(currentTable.toByteArray());
      syncedTable = currentTable;
    }
  }

  /** The clock only saves a round trip: a generation that a peer finds too low is renewed. */
  private long createGeneration() {
    return Math.max(wallClock.getAsLong() << RANDOM_BIT_COUNT, latestGeneration + 1)
        + ThreadLocalRandom.current().nextInt(1 << RANDOM_BIT_COUNT);
  }

  private void saveTable(Map<String, Long> generationsByName, long generation) throws IOException {
    generationsByName.put(nodeName, generation);
    GenerationTable newTable =
        GenerationTable.newBuilder().putAllGenerationByName(generationsByName).build();
    if (!newTable.equals(table)) {
      markerFile.writeContent(newTable.toByteArray());
      table = newTable;
      ownGeneration = generation;
    }
  }

  private static void mergeGenerations(Map<String, Long> target, Map<String, Long> source) {
    source.forEach((name, generation) -> target.merge(name, generation, Math::max));
  }

  private static GenerationTable readTable(ChecksummedFile file) throws IOException {
    byte[] content = file.readContent();
    return content == null
        ? GenerationTable.getDefaultInstance()
        : GenerationTable.parseFrom(content);
  }
}

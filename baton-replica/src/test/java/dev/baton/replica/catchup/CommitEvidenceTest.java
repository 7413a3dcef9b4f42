package dev.baton.replica.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.rejoin.LogPosition;
import dev.baton.storage.format.TermStart;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares with a log whose term 2 ends at index 9, and whose term 4 starts at index 10. */
class CommitEvidenceTest {
  private static final CommitEvidence EVIDENCE = createStartEvidence(4, 10, 2, 77);

  @ParameterizedTest
  @CsvSource({
    "0, 0, false", "1, 5, false", "2, 9, false", "4, 10, false", "4, 99, false", "5, 11, false",
    "2, 10, true", "3, 9, true", "3, 10, true", "4, 9, true", "5, 10, true", "1, 9, true"
  })
  void conflictsWithSnapshotOfAnotherLog(long term, long index, boolean expectedConflict) {
    assertConflict(
        new CommitEvidence(List.of(), List.of(new LogPosition(term, index))), expectedConflict);
  }

  @ParameterizedTest
  @CsvSource({
    "4, 10, 2, 77, false",
    "2, 5, 1, 1, false",
    "6, 11, 4, 1, false",
    "4, 10, 2, 78, true",
    "4, 11, 2, 77, true",
    "5, 10, 2, 77, true",
    "5, 50, 2, 1, true"
  })
  void conflictsWithTermStartOfAnotherLog(
      long term, long index, long previousTerm, int checksum, boolean expectedConflict) {
    assertConflict(createStartEvidence(term, index, previousTerm, checksum), expectedConflict);
  }

  private static void assertConflict(CommitEvidence other, boolean expectedConflict) {
    assertThat(EVIDENCE.conflictsWith(other)).isEqualTo(expectedConflict);
    assertThat(other.conflictsWith(EVIDENCE)).isEqualTo(expectedConflict);
  }

  private static CommitEvidence createStartEvidence(
      long term, long index, long previousTerm, int checksum) {
    TermStart start =
        TermStart.newBuilder()
            .setTerm(term)
            .setIndex(index)
            .setPreviousTerm(previousTerm)
            .setChecksum(checksum)
            .build();
    return new CommitEvidence(List.of(start), List.of());
  }
}

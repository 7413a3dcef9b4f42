package dev.baton.journal.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LogReservationTest {
  private final LogReservation reservation = new LogReservation();

  @Test
  void growsWithDownloadAndOutlastsItByItsDuration() {
    reservation.recordChunk(10, 1000, 1100);
    reservation.recordChunk(10, 1000, 1200);

    assertThat(reservation.getReservedBytes(1400)).isEqualTo(320);
    assertThat(reservation.getReservedBytes(1401)).isZero();
  }

  @Test
  void startsFromZeroAfterExpiry() {
    reservation.recordChunk(10, 1000, 1100);

    reservation.recordChunk(1, 5000, 5100);

    assertThat(reservation.getReservedBytes(5100)).isEqualTo(16);
  }
}

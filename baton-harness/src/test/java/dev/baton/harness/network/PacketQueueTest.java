package dev.baton.harness.network;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PacketQueueTest {
  private static final int MAX_PACKET_BYTES = 100;

  @Test
  void returnsPacketsUnchangedAndInOrderAcrossWraparound() {
    var random = new SplittableRandom(1);
    var queue = new PacketQueue(MemorySegment.ofArray(new byte[1000]), MAX_PACKET_BYTES);
    var expectedPackets = new ArrayDeque<byte[]>();
    long appendCount = 0;
    int fullCount = 0;

    for (int i = 0; i < 20_000; i++) {
      MemorySegment buffer = queue.getTailBuffer();
      fullCount += buffer == null ? 1 : 0;
      if (buffer != null && (queue.isEmpty() || random.nextBoolean())) {
        byte[] packet = new byte[random.nextInt(1, MAX_PACKET_BYTES + 1)];
        random.nextBytes(packet);
        buffer.fill((byte) -1).copyFrom(MemorySegment.ofArray(packet));
        queue.appendPacket(packet.length, appendCount++);
        expectedPackets.add(packet);
      } else {
        assertThat(queue.getHeadDueNanos()).isEqualTo(appendCount - expectedPackets.size());
        assertThat(queue.removePacket().toArray(JAVA_BYTE)).isEqualTo(expectedPackets.remove());
      }
    }

    assertThat(fullCount).isPositive();
  }
}

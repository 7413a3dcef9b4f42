package dev.baton.core.memory;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import dev.baton.protocol.wire.Slice;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class BlobPoolTest {
  private static final int BLOB_COUNT = 50;

  @Test
  void keepsEveryBlobThroughRandomChangesOfTheOthers() {
    var random = new Random(1);
    var pool = new BlobPool();
    int[] addresses = new int[BLOB_COUNT];
    byte[][] expected = new byte[BLOB_COUNT][0];

    for (int round = 0; round < 10_000; round++) {
      int blob = random.nextInt(BLOB_COUNT);
      byte[] bytes = expected[blob];
      assertThat(pool.getSlice(addresses[blob], 0).copyBytes()).isEqualTo(bytes);

      int offset = random.nextBoolean() ? 0 : random.nextInt(bytes.length + 1);
      byte[] suffix;
      if (random.nextBoolean()) {
        suffix = new byte[random.nextInt(1 << random.nextInt(18))];
        random.nextBytes(suffix);
        addresses[blob] = pool.putSuffix(addresses[blob], offset, Slice.wrapArray(suffix));
      } else {
        int length = random.nextInt(bytes.length - offset + 1);
        suffix = Arrays.copyOfRange(bytes, offset + length, bytes.length);
        addresses[blob] = pool.removeRange(addresses[blob], offset, length);
      }
      expected[blob] = Bytes.concat(Arrays.copyOf(bytes, offset), suffix);
    }
  }
}

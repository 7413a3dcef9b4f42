package dev.baton.protocol.json;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.util.BufferRecycler;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BufferPoolTest {
  private final BufferPool pool = new BufferPool();

  @Test
  void reusesEachReleasedRecyclerOnceUpToItsCapacity() {
    List<BufferRecycler> released = acquireRecyclers(BufferPool.CAPACITY + 1);
    released.forEach(pool::releasePooled);

    assertThat(acquireRecyclers(2 * BufferPool.CAPACITY))
        .doesNotHaveDuplicates()
        .filteredOn(released::contains)
        .hasSize(BufferPool.CAPACITY);
  }

  private List<BufferRecycler> acquireRecyclers(int count) {
    return Stream.generate(pool::acquirePooled).limit(count).toList();
  }
}

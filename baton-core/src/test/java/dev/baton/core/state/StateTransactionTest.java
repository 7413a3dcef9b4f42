package dev.baton.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

final class StateTransactionTest {
  @Test
  void scansTheSameRecordsAsAStoreThatHasEveryMutation() {
    var random = new Random(1);
    var expected = new InMemoryStateStore();
    var transaction = new StateTransaction(new InMemoryStateStore());

    for (int index = 1; index <= 2_000; index++) {
      byte[] key = {(byte) random.nextInt(20)};
      byte[] value = random.nextInt(3) == 0 ? null : new byte[] {(byte) index};
      expected.write(index, List.of(new Mutation(Keyspace.INDEX, key, value)));
      if (value == null) {
        transaction.deleteValue(Keyspace.INDEX, key);
      } else {
        transaction.putValue(Keyspace.INDEX, key, value);
      }
      if (random.nextInt(15) == 0) {
        transaction.commitMutations(index, List.of());
      }

      byte[] fromKey = {(byte) random.nextInt(10)};
      byte[] toKey = {(byte) (10 + random.nextInt(11))};
      int maxCount = 1 + random.nextInt(12);
      assertThat(listRecords(visitor -> transaction.scanIndex(fromKey, toKey, visitor), maxCount))
          .isEqualTo(
              listRecords(
                  visitor -> expected.scan(Keyspace.INDEX, fromKey, toKey, visitor), maxCount));
    }
  }

  private static List<String> listRecords(
      Consumer<BiPredicate<byte[], byte[]>> scan, int maxCount) {
    List<String> records = new ArrayList<>();
    scan.accept((key, value) -> records.add(key[0] + "=" + value[0]) && records.size() < maxCount);
    return records;
  }
}

package io.rowshard.client.internal.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.rowshard.protocol.proto.RangeRoute;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class TableRoutesTest {
  private static final byte[] KEY_BYTES = {0, 1, 0x7F, (byte) 0x80, (byte) 0xFF};

  @Property(tries = 200, seed = "1")
  void agreesWithASortedMapAfterAnyUpdates(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Set<Long> changedRangeIds = new HashSet<>();
    TableRoutes routes = new TableRoutes(1, changedRangeIds::add);
    TreeMap<byte[], Long> expected = new TreeMap<>(Arrays::compareUnsigned);
    long rangeId = 0;
    for (int round = 0; round < 10; round++) {
      Set<Long> replacedRangeIds = new HashSet<>(expected.values());
      changedRangeIds.clear();
      List<RangeRoute> update = new ArrayList<>();
      for (int i = random.nextInt(20); i >= 0; i--) {
        byte[] startKey = rangeId == 0 ? new byte[0] : createKey(random);
        expected.put(startKey, ++rangeId);
        update.add(
            RangeRoute.newBuilder()
                .setStartKey(ByteString.copyFrom(startKey))
                .setRangeId(rangeId)
                .build());
      }
      routes.apply(update);

      changedRangeIds.retainAll(replacedRangeIds); // An update may replace its own entries.
      expected.values().forEach(replacedRangeIds::remove);
      assertThat(changedRangeIds).isEqualTo(replacedRangeIds);

      assertThat(routes.getRangeCount()).isEqualTo(expected.size());
      for (int i = 0; i < 20; i++) {
        byte[] key = createKey(random);
        int index = routes.findRange(key);
        assertThat(routes.getRangeId(index)).isEqualTo(expected.floorEntry(key).getValue());
        assertThat(routes.getEndKey(index))
            .isEqualTo(Objects.requireNonNullElse(expected.higherKey(key), new byte[0]));
      }
    }
  }

  private static byte[] createKey(RandomGenerator random) {
    byte[] key = new byte[random.nextInt(4)];
    for (int i = 0; i < key.length; i++) {
      key[i] = KEY_BYTES[random.nextInt(KEY_BYTES.length)];
    }
    return key;
  }
}

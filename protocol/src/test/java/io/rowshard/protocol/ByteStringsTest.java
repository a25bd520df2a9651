package io.rowshard.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class ByteStringsTest {
  @Test
  void wholeBackingArrayIsShared() {
    byte[] array = {1, 2, 3};

    assertThat(ByteStrings.getSharedArray(UnsafeByteOperations.unsafeWrap(array))).isSameAs(array);
  }

  @Test
  void everyRepresentationGivesItsContent() {
    ByteString literal = ByteString.copyFromUtf8("0123456789".repeat(40));
    ByteBuffer direct = ByteBuffer.allocateDirect(400).put(literal.toByteArray()).flip();

    for (ByteString bytes :
        List.of(
            ByteString.EMPTY,
            literal,
            literal.substring(1),
            literal.substring(0, 399),
            literal.substring(201).concat(literal.substring(0, 201)),
            UnsafeByteOperations.unsafeWrap(direct))) {
      assertThat(ByteStrings.getSharedArray(bytes)).isEqualTo(bytes.toByteArray());
    }
  }
}

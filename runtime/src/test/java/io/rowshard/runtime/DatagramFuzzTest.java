package io.rowshard.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Passes valid and damaged datagrams through the header's parser, the assembler and the codec. */
final class DatagramFuzzTest {
  private static final long CONNECTION_ID = 7;
  private static final int MAX_MESSAGE_BYTES = 13_784;

  private final Random random = new Random(1);
  private final FragmentAssembler assembler = new FragmentAssembler();

  @ParameterizedTest
  @ValueSource(ints = {0, DatagramCodec.KEY_BYTES})
  void fragmentsInAnyOrderYieldTheirMessage(int keyBytes) {
    byte[] key = createBytes(keyBytes);
    DatagramCodec client = new DatagramCodec(CONNECTION_ID, key, /* isServer= */ false);
    DatagramCodec server = new DatagramCodec(CONNECTION_ID, key, /* isServer= */ true);
    for (long sequence = 0; sequence < 2_000; sequence++) {
      byte[] message = createMessage();
      List<byte[]> datagrams = encodeMessage(client, sequence, message);
      Collections.shuffle(datagrams, random);

      assertThat(datagrams).allMatch(bytes -> bytes.length <= DatagramEndpoint.MAX_DATAGRAM_BYTES);
      assertThat(decodeMessages(server, datagrams)).containsExactly(message);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, DatagramCodec.KEY_BYTES})
  void damagedDatagramsThrowNothingAndYieldNoOtherMessage(int keyBytes) {
    byte[] key = createBytes(keyBytes);
    DatagramCodec client = new DatagramCodec(CONNECTION_ID, key, /* isServer= */ false);
    DatagramCodec server = new DatagramCodec(CONNECTION_ID, key, /* isServer= */ true);
    for (long sequence = 0; sequence < 20_000; sequence++) {
      byte[] message = createMessage();
      List<byte[]> datagrams = encodeMessage(client, sequence, message);
      int index = random.nextInt(datagrams.size());
      datagrams.add(index, damageDatagram(datagrams.get(index)));

      for (byte[] decoded : decodeMessages(server, datagrams)) {
        assertThat(decoded).isEqualTo(message);
      }
    }
  }

  @Test
  void messageIsValidOnlyForItsKeyDirectionAndSequence() {
    byte[] key = createBytes(DatagramCodec.KEY_BYTES);
    DatagramCodec client = new DatagramCodec(CONNECTION_ID, key, /* isServer= */ false);
    DatagramCodec server = new DatagramCodec(CONNECTION_ID, key, /* isServer= */ true);
    byte[] message = createBytes(100);
    byte[] datagram = encodeMessage(client, 5, message).get(0);
    byte[] sealed = Arrays.copyOfRange(datagram, DatagramHeader.HEADER_BYTES, datagram.length);

    assertThat(Arrays.copyOf(sealed, message.length)).isNotEqualTo(message);
    assertThat(client.openMessage(5, sealed)).isNull();
    assertThat(server.openMessage(6, sealed)).isNull();
    assertThat(server.openMessage(5 + (1L << 32), sealed)).isNull();
    assertThat(
            new DatagramCodec(CONNECTION_ID, createBytes(key.length), /* isServer= */ true)
                .openMessage(5, sealed))
        .isNull();
    assertThat(server.openMessage(5, sealed)).isEqualTo(Unpooled.wrappedBuffer(message));
  }

  @Test
  void messageWithoutKeyIsValidOnlyForItsDirectionAndSequence() {
    DatagramCodec client = new DatagramCodec(CONNECTION_ID, new byte[0], /* isServer= */ false);
    DatagramCodec server = new DatagramCodec(CONNECTION_ID, new byte[0], /* isServer= */ true);
    byte[] message = createBytes(100);
    byte[] datagram = encodeMessage(client, 5, message).get(0);
    byte[] sealed = Arrays.copyOfRange(datagram, DatagramHeader.HEADER_BYTES, datagram.length);

    assertThat(client.openMessage(5, sealed)).isNull();
    assertThat(server.openMessage(6, sealed)).isNull();
    assertThat(server.openMessage(5, sealed)).isEqualTo(Unpooled.wrappedBuffer(message));
  }

  /** This omits the connection ID, which is random, so that a damaged one selects no codec. */
  @ParameterizedTest
  @ValueSource(ints = {0, DatagramCodec.KEY_BYTES})
  void flippedHeaderBitYieldsNoMessage(int keyBytes) {
    byte[] key = createBytes(keyBytes);
    DatagramCodec client = new DatagramCodec(CONNECTION_ID, key, /* isServer= */ false);
    DatagramCodec server = new DatagramCodec(CONNECTION_ID, key, /* isServer= */ true);
    long sequence = 0;
    for (int messageBytes : new int[] {100, 2 * DatagramHeader.FRAGMENT_BYTES}) {
      for (int bitIndex = 0; bitIndex < Byte.SIZE * DatagramHeader.HEADER_BYTES; bitIndex++) {
        int byteIndex = bitIndex / Byte.SIZE;
        if (byteIndex >= 1 && byteIndex <= Long.BYTES) {
          continue;
        }
        List<byte[]> datagrams = encodeMessage(client, sequence++, createBytes(messageBytes));
        for (byte[] datagram : datagrams) {
          datagram[byteIndex] ^= (byte) (1 << (bitIndex % Byte.SIZE));
        }

        assertThat(decodeMessages(server, datagrams)).as("bitIndex=%d", bitIndex).isEmpty();
      }
    }
  }

  @Test
  void oldestIncompleteMessageIsDroppedAtTheLimit() {
    int messageBytes = DatagramHeader.FRAGMENT_BYTES + 1;
    for (long id = 0; id <= FragmentAssembler.MAX_INCOMPLETE_COUNT; id++) {
      assembler.addFragment(
          new DatagramHeader(id, 0, messageBytes, 1), Unpooled.wrappedBuffer(new byte[1]));
    }
    ByteBuf first = Unpooled.wrappedBuffer(new byte[DatagramHeader.FRAGMENT_BYTES]);

    assertThat(assembler.addFragment(new DatagramHeader(1, 0, messageBytes, 0), first.slice()))
        .isNotNull();
    assertThat(assembler.addFragment(new DatagramHeader(0, 0, messageBytes, 0), first)).isNull();
  }

  private byte[] damageDatagram(byte[] datagram) {
    byte[] damaged =
        Arrays.copyOf(
            datagram, random.nextInt(3) == 0 ? 1 + random.nextInt(1_500) : datagram.length);
    int damagedBytes =
        Math.min(damaged.length, random.nextBoolean() ? DatagramHeader.HEADER_BYTES : 1_500);
    damaged[random.nextInt(damagedBytes)] ^= (byte) (1 + random.nextInt(255));
    if (damaged.length > DatagramHeader.HEADER_BYTES && random.nextInt(4) == 0) {
      // A consistent length lets a short message reach the cipher.
      damaged = Arrays.copyOf(damaged, DatagramHeader.HEADER_BYTES + random.nextInt(40));
      Unpooled.wrappedBuffer(damaged)
          .setMedium(17, (damaged.length - DatagramHeader.HEADER_BYTES) << 8);
    }
    return damaged;
  }

  private List<byte[]> decodeMessages(DatagramCodec codec, List<byte[]> datagrams) {
    List<byte[]> messages = new ArrayList<>();
    for (byte[] bytes : datagrams) {
      ByteBuf datagram = Unpooled.wrappedBuffer(bytes);
      DatagramHeader header = DatagramHeader.read(datagram);
      byte[] sealed =
          header == null || header.isProbe() ? null : assembler.addFragment(header, datagram);
      ByteBuf message = sealed == null ? null : codec.openMessage(header.sequence(), sealed);
      if (message != null) {
        messages.add(ByteBufUtil.getBytes(message));
      }
    }
    return messages;
  }

  private static List<byte[]> encodeMessage(DatagramCodec codec, long sequence, byte[] message) {
    List<byte[]> datagrams = new ArrayList<>();
    DatagramEndpoint endpoint =
        new DatagramEndpoint() {
          @Override
          public void sendBurst(ByteBuf burst, InetSocketAddress target) {
            while (burst.isReadable()) {
              datagrams.add(ByteBufUtil.getBytes(DatagramEndpoint.readDatagram(burst)));
            }
            burst.release();
          }

          @Override
          public void close() {}
        };
    codec.sendMessage(
        sequence,
        message,
        UnpooledByteBufAllocator.DEFAULT,
        endpoint,
        InetSocketAddress.createUnresolved("peer", 1));
    return datagrams;
  }

  private byte[] createMessage() {
    int maxBytes = random.nextInt(4) == 0 ? MAX_MESSAGE_BYTES : 1_500;
    return createBytes(random.nextInt(FrameSequencer.TRAILER_BYTES, maxBytes + 1));
  }

  private byte[] createBytes(int byteCount) {
    byte[] bytes = new byte[byteCount];
    random.nextBytes(bytes);
    return bytes;
  }
}

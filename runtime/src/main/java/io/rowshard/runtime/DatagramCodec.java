package io.rowshard.runtime;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.zip.CRC32C;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts and fragments the messages of one end of a connection. Confined to one thread.
 *
 * <p>With a key, a message is sealed with AES-GCM. Its nonce is {@code isFromServer:u32
 * sequence:u64}, which never repeats, because a frame is sent as a datagram at most once.
 *
 * <p>Without a key, a CRC32C of the nonce and the message follows the message. Unlike TCP's, UDP's
 * checksum is optional over IPv4, and nothing else tells a returned request from its response.
 */
final class DatagramCodec {
  static final int KEY_BYTES = 16;
  static final int TAG_BYTES = 16;
  private static final int NONCE_BYTES = 12;
  private static final int CHECKSUM_BYTES = Integer.BYTES;

  private final long connectionId;
  private final boolean isServer;
  private final @Nullable SecretKeySpec key;

  /** Keeps the expanded key, which costs more to compute than a small message does to encrypt. */
  private @Nullable Cipher cipher;

  /** An empty {@code key} means no encryption. */
  DatagramCodec(long connectionId, byte[] key, boolean isServer) {
    this.connectionId = connectionId;
    this.isServer = isServer;
    this.key = key.length == 0 ? null : new SecretKeySpec(key, "AES");
  }

  long getConnectionId() {
    return connectionId;
  }

  void sendMessage(
      long sequence,
      byte[] message,
      ByteBufAllocator allocator,
      DatagramEndpoint endpoint,
      InetSocketAddress target) {
    byte[] sealed = sealMessage(sequence, message);
    int fragmentCount =
        new DatagramHeader(connectionId, sequence, sealed.length, 0).getFragmentCount();
    ByteBuf burst = allocator.ioBuffer(fragmentCount * DatagramHeader.HEADER_BYTES + sealed.length);
    for (int index = 0; index < fragmentCount; index++) {
      DatagramHeader header = new DatagramHeader(connectionId, sequence, sealed.length, index);
      header.write(burst).writeBytes(sealed, header.getFragmentOffset(), header.getFragmentBytes());
    }
    endpoint.sendBurst(burst, target);
  }

  private byte[] sealMessage(long sequence, byte[] message) {
    byte[] nonce = createNonce(isServer, sequence);
    return key != null
        ? requireNonNull(applyCipher(Cipher.ENCRYPT_MODE, nonce, message))
        : ByteBuffer.allocate(message.length + CHECKSUM_BYTES)
            .put(message)
            .putInt(computeChecksum(nonce, message, message.length))
            .array();
  }

  /**
   * Returns the peer's message, which may be a view of {@code sealed}, or null if that is too short
   * or fails verification.
   */
  @Nullable ByteBuf openMessage(long sequence, byte[] sealed) {
    int messageBytes = sealed.length - (key == null ? CHECKSUM_BYTES : TAG_BYTES);
    if (messageBytes < FrameSequencer.TRAILER_BYTES) {
      return null;
    }
    byte[] nonce = createNonce(!isServer, sequence);
    if (key != null) {
      byte[] message = applyCipher(Cipher.DECRYPT_MODE, nonce, sealed);
      return message == null ? null : Unpooled.wrappedBuffer(message);
    }
    ByteBuf view = Unpooled.wrappedBuffer(sealed);
    return view.getInt(messageBytes) == computeChecksum(nonce, sealed, messageBytes)
        ? view.writerIndex(messageBytes)
        : null;
  }

  private static byte[] createNonce(boolean isFromServer, long sequence) {
    return ByteBuffer.allocate(NONCE_BYTES).putInt(isFromServer ? 1 : 0).putLong(sequence).array();
  }

  private static int computeChecksum(byte[] nonce, byte[] message, int messageBytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(nonce);
    checksum.update(message, 0, messageBytes);
    return (int) checksum.getValue();
  }

  private byte @Nullable [] applyCipher(int mode, byte[] nonce, byte[] input) {
    try {
      if (cipher == null) {
        cipher = Cipher.getInstance("AES/GCM/NoPadding");
      }
      cipher.init(mode, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce));
      return cipher.doFinal(input);
    } catch (AEADBadTagException e) {
      return null;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM failed for connectionId=" + connectionId, e);
    }
  }
}

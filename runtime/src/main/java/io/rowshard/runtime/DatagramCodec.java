package io.rowshard.runtime;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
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
 */
final class DatagramCodec {
  static final int KEY_BYTES = 16;
  static final int TAG_BYTES = 16;
  private static final int NONCE_BYTES = 12;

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
    byte[] sealed = requireNonNull(applyCipher(Cipher.ENCRYPT_MODE, isServer, sequence, message));
    int fragmentCount =
        new DatagramHeader(connectionId, sequence, sealed.length, 0).getFragmentCount();
    ByteBuf burst = allocator.ioBuffer(fragmentCount * DatagramHeader.HEADER_BYTES + sealed.length);
    for (int index = 0; index < fragmentCount; index++) {
      DatagramHeader header = new DatagramHeader(connectionId, sequence, sealed.length, index);
      header.write(burst).writeBytes(sealed, header.getFragmentOffset(), header.getFragmentBytes());
    }
    endpoint.sendBurst(burst, target);
  }

  /** Returns the peer's message, or null if {@code sealed} is too short or not authentic. */
  byte @Nullable [] openMessage(long sequence, byte[] sealed) {
    return sealed.length < FrameSequencer.TRAILER_BYTES + (key == null ? 0 : TAG_BYTES)
        ? null
        : applyCipher(Cipher.DECRYPT_MODE, !isServer, sequence, sealed);
  }

  private byte @Nullable [] applyCipher(
      int mode, boolean isFromServer, long sequence, byte[] input) {
    if (key == null) {
      return input;
    }
    byte[] nonce =
        ByteBuffer.allocate(NONCE_BYTES).putInt(isFromServer ? 1 : 0).putLong(sequence).array();
    try {
      if (cipher == null) {
        cipher = Cipher.getInstance("AES/GCM/NoPadding");
      }
      cipher.init(mode, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce));
      return cipher.doFinal(input);
    } catch (AEADBadTagException e) {
      return null;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM failed for sequence=" + sequence, e);
    }
  }
}

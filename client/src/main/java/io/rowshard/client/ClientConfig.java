package io.rowshard.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.rowshard.protocol.Limits;
import io.rowshard.runtime.Address;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The immutable settings of a {@link RowshardClient}. */
public final class ClientConfig {
  private static final Duration MAX_DELIVERY_TIMEOUT =
      Duration.ofMillis(Limits.MAX_DELIVERY_TIMEOUT_MILLIS);
  private static final long MIN_BUFFER_BYTES = 1024;

  private final String bootstrapServers;
  private final Duration linger;
  private final Duration deliveryTimeout;
  private final long bufferBytes;
  private final OverflowPolicy overflowPolicy;
  private final Duration stallTimeout;
  private final @Nullable Consumer<WriteException> failureListener;
  private final @Nullable ClientResources resources;
  private final @Nullable TlsSettings tls;
  private final @Nullable String impersonatedClient;

  private ClientConfig(Builder builder) {
    bootstrapServers = builder.bootstrapServers;
    linger = builder.linger;
    deliveryTimeout = builder.deliveryTimeout;
    bufferBytes = builder.bufferBytes;
    overflowPolicy = builder.overflowPolicy;
    stallTimeout = builder.stallTimeout;
    failureListener = builder.failureListener;
    resources = builder.resources;
    tls = builder.tls;
    impersonatedClient = builder.impersonatedClient;
  }

  public static Builder builder() {
    return new Builder();
  }

  public String getBootstrapServers() {
    return bootstrapServers;
  }

  public Duration getLinger() {
    return linger;
  }

  public Duration getDeliveryTimeout() {
    return deliveryTimeout;
  }

  public long getBufferBytes() {
    return bufferBytes;
  }

  public OverflowPolicy getOverflowPolicy() {
    return overflowPolicy;
  }

  public Duration getStallTimeout() {
    return stallTimeout;
  }

  public @Nullable Consumer<WriteException> getFailureListener() {
    return failureListener;
  }

  public @Nullable ClientResources getResources() {
    return resources;
  }

  public @Nullable TlsSettings getTls() {
    return tls;
  }

  public @Nullable String getImpersonatedClient() {
    return impersonatedClient;
  }

  /** Builds a {@link ClientConfig}. Only {@link #bootstrapServers} is required. */
  public static final class Builder {
    private String bootstrapServers = "";
    private Duration linger = Duration.ofMillis(5);
    private Duration deliveryTimeout = Duration.ofSeconds(30);
    private long bufferBytes = 32 << 20;
    private OverflowPolicy overflowPolicy = OverflowPolicy.FAIL_STALLED;
    private Duration stallTimeout = Duration.ofSeconds(5);
    private @Nullable Consumer<WriteException> failureListener;
    private @Nullable ClientResources resources;
    private @Nullable TlsSettings tls;
    private @Nullable String impersonatedClient;

    private Builder() {}

    /** Sets {@code "host:port,host:port"}: any storage servers, used to find the others. */
    public Builder bootstrapServers(String bootstrapServers) {
      this.bootstrapServers = requireNonNull(bootstrapServers, "bootstrapServers");
      return this;
    }

    /**
     * Sets how long a row may wait for others to share its request. A backlog also waits for its
     * server's credits, at most for {@code deliveryTimeout}. Default: 5 ms.
     */
    public Builder linger(Duration linger) {
      this.linger = requireNonNull(linger, "linger");
      return this;
    }

    /** Sets the longest time from a call to its outcome, retries included. Default: 30 s. */
    public Builder deliveryTimeout(Duration deliveryTimeout) {
      this.deliveryTimeout = requireNonNull(deliveryTimeout, "deliveryTimeout");
      return this;
    }

    /**
     * Sets the memory for rows that have no outcome yet. Rows that were sent to stalled ranges may
     * extend it by half. Default: 32 MiB.
     */
    public Builder bufferBytes(long bufferBytes) {
      this.bufferBytes = bufferBytes;
      return this;
    }

    /** Sets what happens when stalled ranges fill the buffer. Default: {@code FAIL_STALLED}. */
    public Builder overflowPolicy(OverflowPolicy overflowPolicy) {
      this.overflowPolicy = requireNonNull(overflowPolicy, "overflowPolicy");
      return this;
    }

    /**
     * Sets how long rows may wait in a full buffer before their range counts as stalled. Default: 5
     * s.
     */
    public Builder stallTimeout(Duration stallTimeout) {
      this.stallTimeout = requireNonNull(stallTimeout, "stallTimeout");
      return this;
    }

    /**
     * Sets a listener that gets every failed write, before any flush that covers the write returns.
     * It must be thread-safe, may block, and never runs on an I/O thread. For a write that fails
     * before it is buffered, it runs on the writing thread.
     */
    public Builder failureListener(Consumer<WriteException> failureListener) {
      this.failureListener = requireNonNull(failureListener, "failureListener");
      return this;
    }

    /** Shares I/O threads with other clients. By default a client has one thread of its own. */
    public Builder resources(ClientResources resources) {
      this.resources = requireNonNull(resources, "resources");
      return this;
    }

    /** Connects with mutual TLS. By default connections are not encrypted. */
    public Builder tls(TlsSettings tls) {
      this.tls = requireNonNull(tls, "tls");
      return this;
    }

    /**
     * For the gateway: makes servers treat an admin or node certificate as that of the client
     * {@code name}. They disregard this for other roles, and servers of 0.2.0 refuse to connect.
     */
    public Builder impersonateClient(String name) {
      checkArgument(!name.isEmpty(), "the name of the impersonated client is empty");
      impersonatedClient = name;
      return this;
    }

    /** Validates the settings; an {@link IllegalArgumentException} names the one at fault. */
    public ClientConfig build() {
      checkArgument(
          !Address.parseList(bootstrapServers).isEmpty(),
          "bootstrapServers is required: host:port,...");
      checkArgument(!linger.isNegative(), "linger=%s must not be negative", linger);
      checkArgument(
          deliveryTimeout.compareTo(linger) > 0
              && deliveryTimeout.compareTo(MAX_DELIVERY_TIMEOUT) <= 0,
          "deliveryTimeout=%s must be longer than linger=%s and at most %s",
          deliveryTimeout,
          linger,
          MAX_DELIVERY_TIMEOUT);
      checkArgument(
          bufferBytes >= MIN_BUFFER_BYTES,
          "bufferBytes=%s must be at least %s",
          bufferBytes,
          MIN_BUFFER_BYTES);
      checkArgument(
          stallTimeout.compareTo(Duration.ZERO) > 0
              && stallTimeout.compareTo(MAX_DELIVERY_TIMEOUT) <= 0,
          "stallTimeout=%s must be positive and at most %s",
          stallTimeout,
          MAX_DELIVERY_TIMEOUT);
      return new ClientConfig(this);
    }
  }
}

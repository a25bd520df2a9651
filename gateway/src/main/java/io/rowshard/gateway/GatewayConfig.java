package io.rowshard.gateway;

import io.rowshard.client.ClientConfig;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.TlsCredentials;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a gateway.
 *
 * @param credentials a node's identity, or null to serve without TLS
 * @param clientConfig returns a new builder with the settings that reach the cluster
 * @param maxCallCount the limit on open calls, each of which can hold a thread
 */
public record GatewayConfig(
    Address address,
    Address httpAddress,
    @Nullable TlsCredentials credentials,
    Supplier<ClientConfig.Builder> clientConfig,
    int maxCallCount) {}

package io.rowshard.coordinator.zookeeper;

import static java.util.Objects.requireNonNull;

import io.rowshard.runtime.PeerIdentity.Role;
import io.rowshard.runtime.TlsCredentials;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.apache.zookeeper.server.auth.X509AuthenticationProvider;
import org.jspecify.annotations.Nullable;

/**
 * Makes every ZooKeeper port require mutual TLS and a node certificate. ZooKeeper instantiates the
 * nested classes by name, so they are public and the credentials are process-wide.
 */
public final class ZooKeeperTls {
  private static volatile @Nullable TlsCredentials credentials;

  private ZooKeeperTls() {}

  static void installCredentials(TlsCredentials nodeCredentials) {
    credentials = nodeCredentials;
    for (String prefix : List.of("zookeeper.ssl.", "zookeeper.ssl.quorum.")) {
      System.setProperty(prefix + "context.supplier.class", ContextSupplier.class.getName());
      System.setProperty(prefix + "enabledProtocols", TlsCredentials.PROTOCOL);
      System.setProperty(prefix + "clientAuth", "need");
      // As on the other ports, a certificate names a role and not a host.
      System.setProperty(prefix + "hostnameVerification", "false");
    }
    System.setProperty("zookeeper.authProvider.x509", AuthenticationProvider.class.getName());
  }

  private static TlsCredentials getCredentials() {
    return requireNonNull(credentials, "no TLS credentials are installed");
  }

  /** Supplies the context of every connection. */
  public static final class ContextSupplier implements Supplier<SSLContext> {
    @Override
    public SSLContext get() {
      return getCredentials().createSslContext(Role.NODE);
    }
  }

  /** Checks the certificates on the client port again, as ZooKeeper requires. */
  public static final class AuthenticationProvider extends X509AuthenticationProvider {
    public AuthenticationProvider() {
      super(getCredentials().getTrustManager(Role.NODE), getCredentials().getKeyManager());
    }
  }
}

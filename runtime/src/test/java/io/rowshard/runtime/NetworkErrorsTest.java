package io.rowshard.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.SocketException;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;

final class NetworkErrorsTest {
  @Test
  void resetDuringTheHandshakeIsNoCertificateFailure() {
    IOException reset =
        new SSLException(
            "failure when writing TLS control frames", new SocketException("Connection reset"));

    assertThat(NetworkErrors.isCertificateFailure(NetworkErrors.convertHandshakeFailure(reset)))
        .isFalse();
    assertThat(NetworkErrors.findIoFailure(reset)).isNotInstanceOf(SSLException.class);
  }

  @Test
  void alertOfThePeerIsACertificateFailure() {
    IOException alert = new SSLHandshakeException("unknown_ca");

    assertThat(NetworkErrors.convertHandshakeFailure(alert)).isSameAs(alert);
  }
}

package io.rowshard.node.config;

import static io.rowshard.node.config.NodeRole.COORDINATOR;
import static io.rowshard.node.config.NodeRole.SERVER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.rowshard.server.ServerConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

final class NodeConfigTest {
  private static final Map<String, String> REQUIRED =
      Map.of(
          "data-dir",
          "data",
          "coordinators",
          "127.0.0.1:10,127.0.0.1:20,127.0.0.1:30",
          "index",
          "1");

  @TempDir Path directory;

  @Test
  void memoryMustFitTheLimit() {
    NodeConfig config = resolve(SERVER, Map.of(), Map.of("memory", "2GiB"));
    config.checkMemoryFits(2L << 30);
    assertThatThrownBy(() -> config.checkMemoryFits(1L << 30))
        .hasMessageContaining("memory=2048MiB exceeds the 1024MiB");
  }

  @Test
  void eachDataDirectoryIsAServerOfTheSameMachine() {
    NodeConfig config = resolveDisks(Map.of("data-dirs", "a, -, c", "http-port", "9000"));

    assertThat(config.listNodes())
        .extracting(
            NodeConfig::getDataDirectory,
            NodeConfig::getPorts,
            server -> server.createServerConfig().machine())
        .containsExactly(
            tuple(Path.of("a"), List.of(7400, 7900, 9000), "127.0.0.1"),
            tuple(Path.of("c"), List.of(7402, 7902, 9002), "127.0.0.1"));
    assertThat(config.listNodes()).noneMatch(NodeConfig::isSupervisor);
    assertThatThrownBy(() -> config.checkMemoryFits(2L << 30))
        .hasMessageContaining("memory=1536MiB for each of 2 servers exceeds the 2048MiB");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "a,b   | data-dir  | c     | either data-dir or data-dirs",
        "a,-,c | instance  | 1     | instance=1 must be an index of data-dirs, which has [0, 2]",
        "a,b   | peer-port | 7401  | must differ",
        "a,b   | port      | 65535 | at most 65535",
        "a,,b  | port      | 7400  | has an empty entry",
        "a,./a | port      | 7400  | twice",
        "a,a/b | port      | 7400  | inside another entry",
        "-     | port      | 7400  | must name a directory",
      })
  void inconsistentDataDirectoriesAreRefused(
      String directories, String name, String value, String expectedMessage) {
    assertThatThrownBy(() -> resolveDisks(Map.of("data-dirs", directories, name, value)))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static NodeConfig resolveDisks(Map<String, String> flags) {
    return NodeConfig.resolve(
        SERVER, Map.of("coordinators", REQUIRED.get("coordinators")), "test.conf", flags);
  }

  @Test
  void flagOverridesPrefixedKeyWhichOverridesPlainKey() {
    Map<String, String> file = Map.of("memory", "1GiB", "server.memory", "2GiB");
    assertThat(resolve(COORDINATOR, file, Map.of()).getJavaOptions()).contains("-Xmx768m");
    assertThat(resolve(SERVER, file, Map.of()).createServerConfig().memoryBytes())
        .isEqualTo(2L << 30);
    assertThat(resolve(SERVER, file, Map.of("memory", "3GiB")).createServerConfig().memoryBytes())
        .isEqualTo(3L << 30);
  }

  @Test
  void serverRetriesAllocationsThatNativeCallsBlockWhereTheJvmHasThatOption() {
    assertThat(
            resolve(SERVER, Map.of(), Map.of())
                .getJavaOptions()
                .contains("-XX:GCLockerRetryAllocationCount=100"))
        .isEqualTo(Runtime.version().feature() < 22);
  }

  @Test
  void smallServerGetsACollectorThatCompactsLargeArrays() {
    assertThat(resolve(SERVER, Map.of(), Map.of("memory", "256MiB")).getJavaOptions())
        .contains("-Xmx192m", "-XX:+UseSerialGC")
        .doesNotContain("-XX:+UseG1GC");
    assertThat(resolve(SERVER, Map.of(), Map.of()).getJavaOptions())
        .contains("-Xmx1024m", "-XX:+UseG1GC");
  }

  /** Checks the limits, not the use: the manual allows 150 MiB beyond {@code memory}. */
  @Test
  @ExpectedToFail(
      value = "The limit on direct memory is at least 1,024 MiB",
      withExceptions = MultipleFailuresError.class)
  void heapAndDirectMemoryLimitsFitInTheDocumentedMemory() {
    long limitMebibytes =
        resolve(SERVER, Map.of(), Map.of("memory", "256MiB")).getJavaOptions().stream()
            .filter(option -> option.matches("(-Xmx|-XX:MaxDirectMemorySize=)\\d+m"))
            .mapToLong(option -> Long.parseLong(option.replaceAll("\\D", "")))
            .sum();

    assertThat(limitMebibytes).isLessThanOrEqualTo(256 + 1_024);
    assertSoftly(softly -> softly.assertThat(limitMebibytes).isLessThanOrEqualTo(256 + 150));
  }

  @Test
  void portsFollowTheAddress() {
    assertThat(resolve(SERVER, Map.of("port", "100"), Map.of()).getPorts())
        .containsExactly(100, 600, 1100);
    assertThat(resolve(COORDINATOR, Map.of(), Map.of()).getPorts())
        .containsExactly(20, 21, 22, 23, 24);
  }

  @Test
  void tuningReachesNestedComponents() {
    String tuning = "segment.lateLogNanos=7ms segment.segmentBytes=1MiB tickNanos=1s";
    ServerConfig config = resolve(SERVER, Map.of("tuning", tuning), Map.of()).createServerConfig();
    assertThat(config.segment().lateLogNanos()).isEqualTo(7_000_000);
    assertThat(config.segment().segmentBytes()).isEqualTo(1 << 20);
    assertThat(config.tickNanos()).isEqualTo(1_000_000_000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          memroy             | 1GiB                     | unknown setting 'memroy' in test.conf
          server.index       | 1                        | unknown setting 'server.index'
          memory             | 1024                     | followed by one of TiB, GiB
          memory             | 1MiB                     | memory=1MiB in test.conf: must be from 256MiB
          coordinator.memory | 999999999999999999TiB    | must be from 256MiB
          port               | 70000                    | from 1 to 65535
          port               | 65000                    | at most 65535
          peer-port          | 7400                     | must differ
          host               | a:1                      | without a port
          host               | 0.0.0.0                  | only as listen-host
          insecure           | yes                      | one of true, false
          coordinators       | a:1,b:1,a:1              | 3 different addresses
          data-dir           | ''                       | has no value
          tuning             | segment.nothing=1        | 'nothing' is not one of
          tuning             | segment.segmentBytes=1B  | multiple of 4096
          tuning             | listenHost=0.0.0.0       | cannot be tuned
          """)
  void invalidSettingIsNamed(String key, String value, String expectedMessage) {
    assertThatThrownBy(() -> resolve(SERVER, Map.of(key, value), Map.of()))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @EnumSource
  void interfaceOtherThanLoopbackNeedsTlsOrConsent(NodeRole role) {
    Map<String, String> file = Map.of("listen-host", "0.0.0.0");
    assertThatThrownBy(() -> resolve(role, file, Map.of())).hasMessageContaining("--insecure");
    assertThat(resolve(role, file, Map.of("insecure", "true")).getListenHost())
        .isEqualTo("0.0.0.0");
    assertThat(resolve(role, file, Map.of("tls-dir", "tls")).getListenHost()).isEqualTo("0.0.0.0");
  }

  @Test
  void fileMayHaveAByteOrderMarkCommentsAndCarriageReturns() throws IOException {
    Path file =
        Files.writeString(directory.resolve("a.conf"), "\uFEFF# note\r\n\r\n tuning = a=b \r\n");
    assertThat(ConfigFile.read(file)).containsExactly(Map.entry("tuning", "a=b"));
  }

  @Test
  void malformedFileIsReportedWithItsLine() throws IOException {
    Path file = Files.writeString(directory.resolve("a.conf"), "port=1\nport=2\n");
    assertThatThrownBy(() -> ConfigFile.read(file))
        .hasMessageEndingWith("a.conf:2: port is set twice");
    Files.writeString(file, "port: 1\n");
    assertThatThrownBy(() -> ConfigFile.read(file))
        .hasMessageContaining("a.conf:1: expected key=value");
    Files.writeString(file, "rack=r2  # east row\n");
    assertThatThrownBy(() -> ConfigFile.read(file))
        .hasMessageContaining("a.conf:1: 'rack=r2  # east row' seems to end with a comment");
  }

  @ParameterizedTest
  @EnumSource
  void exampleFileIsValid(NodeRole role) throws IOException {
    Map<String, String> example = ConfigFile.read(Path.of("../deploy/rowshard.conf"));
    assertThat(NodeConfig.resolve(role, example, "example", Map.of()).getDataDirectory().toString())
        .endsWith(role.toString());
  }

  private static NodeConfig resolve(
      NodeRole role, Map<String, String> entries, Map<String, String> flags) {
    Map<String, String> file = new HashMap<>(REQUIRED);
    file.putAll(entries);
    return NodeConfig.resolve(role, file, "test.conf", flags);
  }
}

package io.rowshard.server.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.rowshard.backup.BackupRepository;
import io.rowshard.backup.LocationAccess;
import io.rowshard.backup.RunParts;
import io.rowshard.backup.TransferJob;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.BackupLocation;
import io.rowshard.protocol.proto.DownloadRunsRequest;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.protocol.rpc.RpcServer;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop.Pool;
import io.rowshard.segment.RunFiles;
import io.rowshard.server.admission.Admission;
import io.rowshard.server.admission.MemoryBudget;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BackupServiceTest {
  private static final RunParts RUN =
      new RunParts(
          "cluster", RunParts.MAX_PART_BYTES, FileInfo.newBuilder().setLength(100).build());

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess server = simulation.addMachine("server").startProcess();
  private final SimulatedProcess client = simulation.addMachine("client").startProcess();
  private final Address address = server.getMachine().getAddress(7400);
  private final RpcChannel channel = new RpcChannel(client, client.getNetwork(), address);
  private long lastToken;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"256, 1", "1536, 5", "8192, 8"})
  void concurrentDownloadsFitInMemory(long memoryMebibytes, int expectedCount) throws IOException {
    Files.createDirectories(directory.resolve("runs/cluster"));
    simulation.await(
        new LocationAccess(client, getLocation(), SECONDS.toNanos(10))
            .writePart(RUN, 0, new byte[RUN.getLength(0) + BackupRepository.TRAILER_BYTES]));
    MemoryBudget budget = MemoryBudget.divide(memoryMebibytes << 20);
    BackupService service =
        new BackupService(
            server,
            createStalledFiles(),
            new Admission(server, budget, MILLISECONDS.toNanos(4)),
            new TransferLimiter(budget.responses()));
    RpcServer rpc = new RpcServer(server.getNetwork(), 16 << 20);
    rpc.register(Methods.DOWNLOAD_RUNS, service::handleDownload);
    rpc.listen(address, Limits.MAX_FRAME_BYTES);

    for (int round = 0; round < 2; round++) {
      assertThat(countAdmittedDownloads()).isEqualTo(expectedCount);
      assertThat(budget.responses().getUsedBytes())
          .isEqualTo((expectedCount - 1) * 2L * RUN.partBytes());
      simulation.runFor(Duration.ofMinutes(1)); // The leases expire.
      assertThat(budget.responses().getUsedBytes()).isZero();
    }
  }

  @Test
  void blockedUploadFreesItsPartAtTheTimeout() {
    server.setHungPool(Pool.BACKUP);
    byte[] part = new byte[RUN.getLength(0) + BackupRepository.TRAILER_BYTES];
    WeakReference<byte[]> reference = new WeakReference<>(part);
    CompletableFuture<?> upload =
        new LocationAccess(server, getLocation(), SECONDS.toNanos(10)).writePart(RUN, 0, part);
    part = null;
    System.gc();
    assertThat(reference.get()).isNotNull();

    simulation.runFor(Duration.ofSeconds(11));
    System.gc();

    assertThat(upload).isCompletedExceptionally();
    assertThat(server.getHungTaskCount()).isOne();
    assertThat(reference.get()).isNull();
  }

  private BackupLocation getLocation() {
    return BackupLocation.newBuilder().setDirectory(directory.toString()).build();
  }

  /** Returns files whose writes never complete. */
  private static RunFiles createStalledFiles() {
    RunFiles.Writer writer =
        Reflection.newProxy(
            RunFiles.Writer.class, (proxy, method, arguments) -> new CompletableFuture<>());
    return Reflection.newProxy(RunFiles.class, (proxy, method, arguments) -> writer);
  }

  private int countAdmittedDownloads() {
    int admittedCount = 0;
    for (int index = 0; index <= TransferJob.MAX_TRANSFERS_PER_SERVER; index++) {
      DownloadRunsRequest request =
          DownloadRunsRequest.newBuilder()
              .setLocation(getLocation())
              .setClusterId(RUN.clusterId())
              .setPartBytes(RUN.partBytes())
              .addFiles(RUN.file())
              .setToken(++lastToken)
              .build();
      admittedCount +=
          simulation.await(
              channel
                  .call(Methods.DOWNLOAD_RUNS, request, SECONDS.toNanos(10))
                  .handle((response, failure) -> failure == null ? 1 : 0));
    }
    return admittedCount;
  }
}

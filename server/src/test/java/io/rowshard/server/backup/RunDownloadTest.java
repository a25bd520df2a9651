package io.rowshard.server.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.netty.buffer.ByteBuf;
import io.rowshard.backup.BackupRepository;
import io.rowshard.backup.LocationAccess;
import io.rowshard.backup.RunParts;
import io.rowshard.protocol.proto.BackupLocation;
import io.rowshard.protocol.proto.DownloadRunsRequest;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.segment.RunFiles;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RunDownloadTest {
  private static final String CLUSTER_ID = "0123456789abcdef";
  private static final int PART_BYTES = 100;

  @TempDir Path directory;
  private final Simulation simulation = new Simulation(1);
  private int finishedCount;
  private int closedCount;

  @Test
  void intactFilesAreReturned() throws IOException {
    assertThat(downloadTwoRuns(/* damagedFileId= */ 0)).hasSize(2);
    assertThat(closedCount).isZero();
  }

  @Test
  void fileThatLosesAReplicaDuringTheNextCopyFailsTheDownload() {
    assertThatThrownBy(() -> downloadTwoRuns(/* damagedFileId= */ 1))
        .cause()
        .isInstanceOfSatisfying(
            RpcException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(RpcException.Code.UNAVAILABLE));
    assertThat(closedCount).isEqualTo(2);
  }

  private List<FileInfo> downloadTwoRuns(long damagedFileId) throws IOException {
    BackupLocation location =
        BackupLocation.newBuilder().setDirectory(directory.toString()).build();
    FileInfo file = FileInfo.newBuilder().setFileId(7).setLength(PART_BYTES).build();
    Files.createDirectories(directory.resolve("runs").resolve(CLUSTER_ID));
    SimulatedProcess process = simulation.addMachine("server").startProcess();
    LocationAccess access = new LocationAccess(process, location, Duration.ofMinutes(1).toNanos());
    simulation.await(
        access.writePart(
            new RunParts(CLUSTER_ID, PART_BYTES, file),
            0,
            new byte[PART_BYTES + BackupRepository.TRAILER_BYTES]));
    RunFiles files =
        Reflection.newProxy(
            RunFiles.class,
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "createWriter" -> new CountingWriter();
                  case "isDamaged" ->
                      finishedCount == 2 && ((FileInfo) arguments[0]).getFileId() == damagedFileId;
                  default -> throw new UnsupportedOperationException(method.getName());
                });
    RunDownload download =
        new RunDownload(
            process,
            files,
            access,
            DownloadRunsRequest.newBuilder()
                .setLocation(location)
                .setClusterId(CLUSTER_ID)
                .setPartBytes(PART_BYTES)
                .addAllFiles(List.of(file, file))
                .build());
    download.start();
    return simulation.await(download.getResult());
  }

  private final class CountingWriter implements RunFiles.Writer {
    @Override
    public CompletableFuture<Void> append(ByteBuf chunk) {
      throw new UnsupportedOperationException("each run has one part");
    }

    @Override
    public CompletableFuture<FileInfo> finish(ByteBuf lastChunk) {
      lastChunk.release();
      return completedFuture(FileInfo.newBuilder().setFileId(++finishedCount).build());
    }

    @Override
    public void close() {
      closedCount++;
    }
  }
}

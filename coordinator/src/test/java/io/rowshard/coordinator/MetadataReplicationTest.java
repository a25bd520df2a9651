package io.rowshard.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.AdminResponse;
import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.proto.ReplicaCommand;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MetadataReplicationTest {
  @Test
  void waitReturnsOnlyAfterEveryCoordinatorHasSyncedANewBatch() {
    // Without servers there is no replica to verify, so only the metadata delays the command.
    ControlPlane plane = new ControlPlane(0, 0);
    plane.store.maxSyncedVersion = plane.store.version - 1;
    ReplicaCommand.Builder command =
        ReplicaCommand.newBuilder().setToken(1).setWaitUntilReplicated(Empty.getDefaultInstance());

    CompletableFuture<AdminResponse> response =
        plane.call(Methods.ADMIN, AdminRequest.newBuilder().setReplicaCommand(command).build());
    plane.runForSeconds(3);
    assertThat(response).isNotDone();

    plane.store.maxSyncedVersion = Long.MAX_VALUE;
    plane.runForSeconds(0.5);
    assertThat(response).isCompleted();
  }
}

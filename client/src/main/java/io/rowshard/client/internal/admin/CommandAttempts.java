package io.rowshard.client.internal.admin;

import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.AdminResponse;
import io.rowshard.protocol.proto.CommandId;
import org.jspecify.annotations.Nullable;

/** The attempts of one command, of which at most one takes effect, and no delayed one. */
final class CommandAttempts {
  private final CommandRunner runner;
  private @Nullable CommandId id;

  CommandAttempts(CommandRunner runner) {
    this.runner = runner;
  }

  AdminRequest.Builder prepareRequest(AdminRequest.Builder request, AdminResponse base) {
    if (id == null) {
      id =
          CommandId.newBuilder()
              .setToken(runner.createToken())
              .setFirstMapVersion(base.getMapVersion())
              .build();
    }
    return request.setCommandId(id).setBaseMapVersion(base.getMapVersion());
  }
}

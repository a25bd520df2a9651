package io.rowshard.segment.peer;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.ChangedServers;
import io.rowshard.protocol.proto.ChangedServersRequest;
import io.rowshard.protocol.proto.CreateSegmentRequest;
import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.proto.FenceRequest;
import io.rowshard.protocol.proto.FenceResponse;
import io.rowshard.protocol.proto.FileRequest;
import io.rowshard.protocol.proto.ReadRunRequest;
import io.rowshard.protocol.proto.ReadSegmentRequest;
import io.rowshard.protocol.proto.RelayedConfirmations;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.rpc.Codec;
import io.rowshard.protocol.rpc.Method;
import io.rowshard.runtime.PeerIdentity.Role;

/** The calls that the holder of a replica serves on its peer port. */
public final class SegmentMethods {
  private static final Codec<Empty> EMPTY = Codec.of(Empty.parser());

  /** Creates an empty log replica, durably. It is never repeated for one file ID. */
  public static final Method<CreateSegmentRequest, Empty> CREATE_SEGMENT =
      defineMethod(64, "CreateSegment", CreateSegmentRequest.parser(), EMPTY);

  /** Succeeds once the group and every earlier group of the replica are synced. */
  public static final Method<AppendRequest, Empty> APPEND =
      new Method<>(65, "Append", Role.NODE, AppendRequest.CODEC, EMPTY);

  /** Succeeds if the replica would accept an append now. */
  public static final Method<FileRequest, Empty> BARRIER =
      defineMethod(66, "Barrier", FileRequest.parser(), EMPTY);

  public static final Method<FenceRequest, FenceResponse> FENCE = Methods.FENCE;

  /** The response is a {@link ReplayPage}. */
  public static final Method<ReadSegmentRequest, ByteBuf> READ_SEGMENT =
      defineMethod(68, "ReadSegment", ReadSegmentRequest.parser(), Codec.RAW);

  /** The last request of a file succeeds once the file and its name are synced. */
  public static final Method<WriteRunRequest, Empty> WRITE_RUN =
      new Method<>(69, "WriteRun", Role.NODE, WriteRunRequest.CODEC, EMPTY);

  /**
   * The response is the verified content and its CRC32C. A shard repair cannot verify the content
   * otherwise, and stores its result under new checksums.
   */
  public static final Method<ReadRunRequest, ByteBuf> READ_RUN =
      defineMethod(70, "ReadRun", ReadRunRequest.parser(), Codec.RAW);

  /** Deletes a file that its creator has abandoned without introducing it to metadata. */
  public static final Method<FileRequest, Empty> DISCARD =
      defineMethod(72, "Discard", FileRequest.parser(), EMPTY);

  /** Succeeds once the holder's oldest running disk operation has ended, or at once without one. */
  public static final Method<Empty, Empty> AWAIT_PROGRESS =
      defineMethod(80, "AwaitProgress", Empty.parser(), EMPTY);

  /** Fails the appends to a log replica whose write has not started. */
  public static final Method<FileRequest, Empty> CANCEL_APPENDS =
      defineMethod(81, "CancelAppends", FileRequest.parser(), EMPTY);

  /** Succeeds unless the callee's map shows that the calling server has lost its log. */
  public static final Method<ServerInfo, Empty> CONFIRM_MEMBERSHIP =
      defineMethod(82, "ConfirmMembership", ServerInfo.parser(), EMPTY);

  /** A relay's call that stands for {@link #CONFIRM_MEMBERSHIP} calls of all other servers. */
  public static final Method<ChangedServersRequest, ChangedServers> LIST_CHANGED_SERVERS =
      defineMethod(
          94,
          "ListChangedServers",
          ChangedServersRequest.parser(),
          Codec.of(ChangedServers.parser()));

  /** As {@link #CONFIRM_MEMBERSHIP}, for all grantors that have recently answered the callee. */
  public static final Method<ServerInfo, RelayedConfirmations> RELAY_CONFIRMATIONS =
      defineMethod(
          95, "RelayConfirmations", ServerInfo.parser(), Codec.of(RelayedConfirmations.parser()));

  private SegmentMethods() {}

  private static <Q extends MessageLite, R> Method<Q, R> defineMethod(
      int id, String name, Parser<Q> requestParser, Codec<R> responseCodec) {
    return new Method<>(id, name, Role.NODE, Codec.of(requestParser), responseCodec);
  }
}

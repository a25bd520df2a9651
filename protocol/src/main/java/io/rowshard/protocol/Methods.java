package io.rowshard.protocol;

import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.client.RowBatch;
import io.rowshard.protocol.client.WriteRequest;
import io.rowshard.protocol.proto.AcknowledgeRequest;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.AdminResponse;
import io.rowshard.protocol.proto.CancelReadRequest;
import io.rowshard.protocol.proto.CaptureRequest;
import io.rowshard.protocol.proto.CheckReplicasRequest;
import io.rowshard.protocol.proto.CheckReplicasResponse;
import io.rowshard.protocol.proto.ClaimOutcomesRequest;
import io.rowshard.protocol.proto.CommitRequest;
import io.rowshard.protocol.proto.CommitResponse;
import io.rowshard.protocol.proto.CreditRequest;
import io.rowshard.protocol.proto.CreditResponse;
import io.rowshard.protocol.proto.DownloadRunsRequest;
import io.rowshard.protocol.proto.DownloadRunsResponse;
import io.rowshard.protocol.proto.ElectionRequest;
import io.rowshard.protocol.proto.ElectionStatus;
import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.proto.FenceRequest;
import io.rowshard.protocol.proto.FenceResponse;
import io.rowshard.protocol.proto.FetchMapRequest;
import io.rowshard.protocol.proto.FetchMapResponse;
import io.rowshard.protocol.proto.FileIdList;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.FlushRangesRequest;
import io.rowshard.protocol.proto.FlushRangesResponse;
import io.rowshard.protocol.proto.GetBatchRequest;
import io.rowshard.protocol.proto.GetMapRequest;
import io.rowshard.protocol.proto.GetMapResponse;
import io.rowshard.protocol.proto.GetMetricsRequest;
import io.rowshard.protocol.proto.GetMetricsResponse;
import io.rowshard.protocol.proto.GetRequest;
import io.rowshard.protocol.proto.HeartbeatRequest;
import io.rowshard.protocol.proto.HeartbeatResponse;
import io.rowshard.protocol.proto.MoveFileRequest;
import io.rowshard.protocol.proto.PingResponse;
import io.rowshard.protocol.proto.ProbeRequest;
import io.rowshard.protocol.proto.ProbeResponse;
import io.rowshard.protocol.proto.ReadChangesRequest;
import io.rowshard.protocol.proto.ReadChangesResponse;
import io.rowshard.protocol.proto.ReadClockResponse;
import io.rowshard.protocol.proto.RegisterRequest;
import io.rowshard.protocol.proto.RegisterResponse;
import io.rowshard.protocol.proto.ScanRequest;
import io.rowshard.protocol.proto.StandbyPositionRequest;
import io.rowshard.protocol.proto.StandbyPositionResponse;
import io.rowshard.protocol.proto.StandbyProgressRequest;
import io.rowshard.protocol.proto.StandbyProgressResponse;
import io.rowshard.protocol.proto.SweepRequest;
import io.rowshard.protocol.proto.SweepResponse;
import io.rowshard.protocol.proto.UploadPartRequest;
import io.rowshard.protocol.proto.VerifyStandbyRequest;
import io.rowshard.protocol.proto.VerifyStandbyResponse;
import io.rowshard.protocol.proto.WatchRequest;
import io.rowshard.protocol.proto.WatchResponse;
import io.rowshard.protocol.rpc.Codec;
import io.rowshard.protocol.rpc.HeapLimitedCodec;
import io.rowshard.protocol.rpc.Method;
import io.rowshard.runtime.PeerIdentity.Role;

/** The calls between clients, servers and coordinators. IDs from 64 belong to the segment store. */
public final class Methods {
  /** The size limit for two row keys and a selection. */
  private static final int MAX_READ_REQUEST_BYTES =
      4 * Limits.MAX_ROW_KEY_BYTES + Limits.MAX_SELECTION_BYTES;

  /** The size limit for a batch in which each row has its own range. */
  private static final int MAX_BATCH_REQUEST_BYTES =
      MAX_READ_REQUEST_BYTES + Limits.MAX_BATCH_KEY_BYTES + 32 * Limits.MAX_BATCH_KEY_COUNT;

  /** The size limit for the names of thousands of tables. */
  private static final int MAX_MAP_REQUEST_BYTES = 256 << 10;

  /** The size limit for as many ranges as a write request can have. */
  private static final int MAX_CREDIT_REQUEST_BYTES = 24 * Limits.MAX_REQUEST_MUTATION_COUNT;

  /** The size limit for a request without long lists. */
  private static final int MAX_SMALL_REQUEST_BYTES = 64 << 10;

  /** The size limit for a million unknown sequences, which is all that a client keeps. */
  private static final int MAX_ACKNOWLEDGE_REQUEST_BYTES = 10 << 20;

  /** The size limit for a list of split keys, ranges or files, and the rest of its command. */
  private static final int MAX_COMMAND_BYTES = Limits.MAX_MUTATION_BYTES + MAX_SMALL_REQUEST_BYTES;

  // Served on a server's client port.

  /** See {@link WriteRequest} and {@link WriteOutcome}. Any failure is indeterminate. */
  public static final Method<ByteBuf, ByteBuf> WRITE =
      new Method<>(1, "Write", Role.CLIENT, WriteRequest.CODEC, Codec.RAW, Limits.MAX_FRAME_BYTES);

  public static final Method<CreditRequest, CreditResponse> REQUEST_CREDIT =
      new Method<>(
          10,
          "RequestCredit",
          Role.CLIENT,
          Codec.of(CreditRequest.parser()),
          Codec.of(CreditResponse.parser()),
          MAX_CREDIT_REQUEST_BYTES);

  public static final Method<AcknowledgeRequest, Empty> ACKNOWLEDGE =
      new Method<>(
          8,
          "Acknowledge",
          Role.CLIENT,
          new HeapLimitedCodec<>(AcknowledgeRequest.getDescriptor(), AcknowledgeRequest.parser()),
          Codec.of(Empty.parser()),
          MAX_ACKNOWLEDGE_REQUEST_BYTES);

  public static final Method<ClaimOutcomesRequest, Empty> CLAIM_OUTCOMES =
      new Method<>(
          14,
          "ClaimOutcomes",
          Role.CLIENT,
          new HeapLimitedCodec<>(
              ClaimOutcomesRequest.getDescriptor(), ClaimOutcomesRequest.parser()),
          Codec.of(Empty.parser()),
          MAX_CREDIT_REQUEST_BYTES);

  /** The response is a {@link ColumnPage}. */
  public static final Method<GetRequest, ByteBuf> GET =
      new Method<>(
          2, "Get", Role.CLIENT, Codec.of(GetRequest.parser()), Codec.RAW, MAX_READ_REQUEST_BYTES);

  /** The response is a {@link RowBatch}. */
  public static final Method<GetBatchRequest, ByteBuf> GET_BATCH =
      new Method<>(
          11,
          "GetBatch",
          Role.CLIENT,
          Codec.of(GetBatchRequest.parser()),
          Codec.RAW,
          MAX_BATCH_REQUEST_BYTES);

  /** The response is a {@link ScanPage}. */
  public static final Method<ScanRequest, ByteBuf> SCAN =
      new Method<>(
          3,
          "Scan",
          Role.CLIENT,
          Codec.of(ScanRequest.parser()),
          Codec.RAW,
          MAX_READ_REQUEST_BYTES);

  public static final Method<CancelReadRequest, Empty> CANCEL_READ =
      new Method<>(
          9,
          "CancelRead",
          Role.CLIENT,
          Codec.of(CancelReadRequest.parser()),
          Codec.of(Empty.parser()),
          MAX_READ_REQUEST_BYTES);

  public static final Method<ReadChangesRequest, ReadChangesResponse> READ_CHANGES =
      new Method<>(
          60,
          "ReadChanges",
          Role.CLIENT,
          new HeapLimitedCodec<>(ReadChangesRequest.getDescriptor(), ReadChangesRequest.parser()),
          Codec.of(ReadChangesResponse.parser()),
          MAX_MAP_REQUEST_BYTES);

  public static final Method<VerifyStandbyRequest, VerifyStandbyResponse> VERIFY_STANDBY =
      new Method<>(
          63,
          "VerifyStandby",
          Role.ADMIN,
          Codec.of(VerifyStandbyRequest.parser()),
          Codec.of(VerifyStandbyResponse.parser()),
          MAX_COMMAND_BYTES);

  public static final Method<StandbyPositionRequest, StandbyPositionResponse> GET_STANDBY_POSITION =
      new Method<>(
          62,
          "GetStandbyPosition",
          Role.CLIENT,
          Codec.of(StandbyPositionRequest.parser()),
          Codec.of(StandbyPositionResponse.parser()),
          MAX_SMALL_REQUEST_BYTES);

  public static final Method<GetMapRequest, GetMapResponse> GET_MAP =
      new Method<>(
          4,
          "GetMap",
          Role.CLIENT,
          Codec.of(GetMapRequest.parser()),
          Codec.of(GetMapResponse.parser()),
          MAX_MAP_REQUEST_BYTES);

  public static final Method<FlushRangesRequest, FlushRangesResponse> FLUSH_RANGES =
      new Method<>(
          5,
          "FlushRanges",
          Role.ADMIN,
          new HeapLimitedCodec<>(FlushRangesRequest.getDescriptor(), FlushRangesRequest.parser()),
          Codec.of(FlushRangesResponse.parser()),
          MAX_COMMAND_BYTES);

  public static final Method<UploadPartRequest, Empty> UPLOAD_PART =
      new Method<>(
          57,
          "UploadPart",
          Role.ADMIN,
          new HeapLimitedCodec<>(UploadPartRequest.getDescriptor(), UploadPartRequest.parser()),
          Codec.of(Empty.parser()),
          MAX_COMMAND_BYTES);

  public static final Method<DownloadRunsRequest, DownloadRunsResponse> DOWNLOAD_RUNS =
      new Method<>(
          58,
          "DownloadRuns",
          Role.ADMIN,
          new HeapLimitedCodec<>(DownloadRunsRequest.getDescriptor(), DownloadRunsRequest.parser()),
          Codec.of(DownloadRunsResponse.parser()),
          MAX_COMMAND_BYTES);

  // Served on a server's client port and by coordinators.

  public static final Method<AdminRequest, AdminResponse> ADMIN =
      new Method<>(
          6,
          "Admin",
          Role.ADMIN,
          new HeapLimitedCodec<>(AdminRequest.getDescriptor(), AdminRequest.parser()),
          Codec.of(AdminResponse.parser()),
          MAX_COMMAND_BYTES);

  /** A standby coordinator answers this too. */
  public static final Method<GetMetricsRequest, GetMetricsResponse> GET_METRICS =
      new Method<>(
          7,
          "GetMetrics",
          Role.MONITOR,
          Codec.of(GetMetricsRequest.parser()),
          Codec.of(GetMetricsResponse.parser()),
          MAX_SMALL_REQUEST_BYTES);

  // Served by the active coordinator.

  public static final Method<RegisterRequest, RegisterResponse> REGISTER =
      new Method<>(
          16,
          "Register",
          Role.NODE,
          Codec.of(RegisterRequest.parser()),
          Codec.of(RegisterResponse.parser()));

  public static final Method<WatchRequest, WatchResponse> WATCH =
      new Method<>(
          17,
          "Watch",
          Role.NODE,
          Codec.of(WatchRequest.parser()),
          Codec.of(WatchResponse.parser()));

  public static final Method<CommitRequest, CommitResponse> COMMIT =
      new Method<>(
          18,
          "Commit",
          Role.NODE,
          Codec.of(CommitRequest.parser()),
          Codec.of(CommitResponse.parser()));

  public static final Method<HeartbeatRequest, HeartbeatResponse> HEARTBEAT =
      new Method<>(
          19,
          "Heartbeat",
          Role.NODE,
          Codec.of(HeartbeatRequest.parser()),
          Codec.of(HeartbeatResponse.parser()));

  public static final Method<FileIdList, FileIdList> FIND_GARBAGE =
      new Method<>(
          20,
          "FindGarbage",
          Role.NODE,
          Codec.of(FileIdList.parser()),
          Codec.of(FileIdList.parser()));

  // Served on a server's peer port.

  public static final Method<Empty, PingResponse> PING =
      new Method<>(
          32, "Ping", Role.NODE, Codec.of(Empty.parser()), Codec.of(PingResponse.parser()));

  public static final Method<ProbeRequest, ProbeResponse> PROBE =
      new Method<>(
          33,
          "Probe",
          Role.NODE,
          Codec.of(ProbeRequest.parser()),
          Codec.of(ProbeResponse.parser()));

  public static final Method<CheckReplicasRequest, CheckReplicasResponse> CHECK_REPLICAS =
      new Method<>(
          48,
          "CheckReplicas",
          Role.NODE,
          Codec.of(CheckReplicasRequest.parser()),
          Codec.of(CheckReplicasResponse.parser()));

  public static final Method<CaptureRequest, Empty> CAPTURE =
      new Method<>(
          35, "Capture", Role.NODE, Codec.of(CaptureRequest.parser()), Codec.of(Empty.parser()));

  public static final Method<SweepRequest, SweepResponse> SWEEP =
      new Method<>(
          39,
          "Sweep",
          Role.NODE,
          Codec.of(SweepRequest.parser()),
          Codec.of(SweepResponse.parser()));

  public static final Method<MoveFileRequest, FileInfo> MOVE_FILE =
      new Method<>(
          45,
          "MoveFile",
          Role.NODE,
          Codec.of(MoveFileRequest.parser()),
          Codec.of(FileInfo.parser()));

  public static final Method<StandbyProgressRequest, StandbyProgressResponse> GET_STANDBY_PROGRESS =
      new Method<>(
          61,
          "GetStandbyProgress",
          Role.NODE,
          Codec.of(StandbyProgressRequest.parser()),
          Codec.of(StandbyProgressResponse.parser()));

  public static final Method<FetchMapRequest, FetchMapResponse> FETCH_MAP =
      new Method<>(
          34,
          "FetchMap",
          Role.NODE,
          Codec.of(FetchMapRequest.parser()),
          Codec.of(FetchMapResponse.parser()));

  /** Served by the segment store. After any response, the replica acknowledges nothing more. */
  public static final Method<FenceRequest, FenceResponse> FENCE =
      new Method<>(
          67,
          "Fence",
          Role.NODE,
          Codec.of(FenceRequest.parser()),
          Codec.of(FenceResponse.parser()));

  /** Every coordinator answers this, also without a quorum. */
  public static final Method<ElectionRequest, ElectionStatus> ELECTION =
      new Method<>(
          41,
          "Election",
          Role.ADMIN,
          Codec.of(ElectionRequest.parser()),
          Codec.of(ElectionStatus.parser()),
          MAX_SMALL_REQUEST_BYTES);

  /** Coordinators answer this too, also as standbys. */
  public static final Method<Empty, ReadClockResponse> READ_CLOCK =
      new Method<>(
          40,
          "ReadClock",
          Role.NODE,
          Codec.of(Empty.parser()),
          Codec.of(ReadClockResponse.parser()));

  private Methods() {}
}

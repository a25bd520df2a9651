package io.rowshard.gateway;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
import io.grpc.Status;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.rowshard.client.RowshardClient;
import io.rowshard.gateway.RequestMarshaller.Request;
import io.rowshard.gateway.v1.CreateChangeCursorRequest;
import io.rowshard.gateway.v1.GatewayGrpc;
import io.rowshard.gateway.v1.GetRequest;
import io.rowshard.gateway.v1.ListRangesRequest;
import io.rowshard.gateway.v1.ReadChangesRequest;
import io.rowshard.gateway.v1.RepartitionChangeCursorsRequest;
import io.rowshard.gateway.v1.ScanRequest;
import io.rowshard.gateway.v1.WriteRequest;
import io.rowshard.runtime.PeerIdentity;
import io.rowshard.runtime.TlsCredentials;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;

/** Admits each call of the {@code Gateway} service, and gives it its caller's client. */
final class GatewayService {
  private static final Status STOPPING =
      Status.UNAVAILABLE.withDescription("the gateway is stopping");

  /** A caller without it may expect a row in each response. */
  private static final Metadata.Key<String> SCAN_PROGRESS_HEADER =
      Metadata.Key.of("rowshard-scan-progress", Metadata.ASCII_STRING_MARSHALLER);

  private interface CallFactory<Q, R> {
    ServerCall.Listener<Request<Q>> createCall(
        ServerCall<?, R> call, Metadata headers, RowshardClient client);
  }

  private final ClientPool clients;
  private final Executor executor;
  private final MeterRegistry registry;
  private final MemoryBudget budget = new MemoryBudget(Runtime.getRuntime().maxMemory() / 3);
  private final int maxCallCount;
  private final Semaphore callSlots;
  private final Map<ServerCall<?, ?>, WriteCall> writeCalls = new ConcurrentHashMap<>();

  GatewayService(ClientPool clients, Executor executor, MeterRegistry registry, int maxCallCount) {
    this.clients = clients;
    this.executor = executor;
    this.registry = registry;
    this.maxCallCount = maxCallCount;
    callSlots = new Semaphore(maxCallCount);
    Gauge.builder("rowshard.gateway.open.calls", () -> maxCallCount - callSlots.availablePermits())
        .description("Calls in progress")
        .register(registry);
    Gauge.builder("rowshard.gateway.reserved.bytes", budget::getUsedBytes)
        .description("Heap reserved for requests and pending mutations")
        .register(registry);
  }

  ServerServiceDefinition createDefinition() {
    List<ServerMethodDefinition<?, ?>> methods =
        List.of(
            bindMethod(
                GatewayGrpc.getWriteMethod(),
                WriteRequest.getDefaultInstance(),
                WriteRequest.parser(),
                (call, headers, client) -> {
                  WriteCall writeCall = new WriteCall(call, headers, client, budget, executor);
                  writeCalls.put(call, writeCall);
                  return writeCall;
                }),
            bindMethod(
                GatewayGrpc.getGetMethod(),
                GetRequest.getDefaultInstance(),
                GetRequest.parser(),
                createReadFactory(Reads::getRow)),
            bindMethod(
                GatewayGrpc.getScanMethod(),
                ScanRequest.getDefaultInstance(),
                ScanRequest.parser(),
                (call, headers, client) -> {
                  boolean reportsProgress = Boolean.parseBoolean(headers.get(SCAN_PROGRESS_HEADER));
                  return new ReadCall<>(
                      call, request -> Reads.scanRows(client, request, reportsProgress));
                }),
            bindMethod(
                GatewayGrpc.getListRangesMethod(),
                ListRangesRequest.getDefaultInstance(),
                ListRangesRequest.parser(),
                createReadFactory(Reads::listRanges)),
            bindMethod(
                GatewayGrpc.getCreateChangeCursorMethod(),
                CreateChangeCursorRequest.getDefaultInstance(),
                CreateChangeCursorRequest.parser(),
                createReadFactory(ChangeStreams::createCursor)),
            bindMethod(
                GatewayGrpc.getRepartitionChangeCursorsMethod(),
                RepartitionChangeCursorsRequest.getDefaultInstance(),
                RepartitionChangeCursorsRequest.parser(),
                createReadFactory(ChangeStreams::repartitionCursors)),
            bindMethod(
                GatewayGrpc.getReadChangesMethod(),
                ReadChangesRequest.getDefaultInstance(),
                ReadChangesRequest.parser(),
                createReadFactory(ChangeStreams::readChanges)));
    ServiceDescriptor.Builder descriptor =
        ServiceDescriptor.newBuilder(GatewayGrpc.SERVICE_NAME)
            .setSchemaDescriptor(GatewayGrpc.getServiceDescriptor().getSchemaDescriptor());
    methods.forEach(method -> descriptor.addMethod(method.getMethodDescriptor()));
    ServerServiceDefinition.Builder service = ServerServiceDefinition.builder(descriptor.build());
    methods.forEach(service::addMethod);
    return service.build();
  }

  /** Ends each write stream after the outcomes of the mutations that it has accepted. */
  void finishWrites() {
    writeCalls.values().forEach(call -> call.finishCall(STOPPING));
  }

  private static <Q, R> CallFactory<Q, R> createReadFactory(
      BiFunction<RowshardClient, Q, Responses<R>> reader) {
    return (call, headers, client) ->
        new ReadCall<>(call, request -> reader.apply(client, request));
  }

  private <Q extends Message, R> ServerMethodDefinition<Request<Q>, R> bindMethod(
      MethodDescriptor<Q, R> method, Q emptyRequest, Parser<Q> parser, CallFactory<Q, R> factory) {
    RequestMarshaller<Q> marshaller = new RequestMarshaller<>(emptyRequest, parser, budget);
    return ServerMethodDefinition.create(
        method.toBuilder(marshaller, method.getResponseMarshaller()).build(),
        (call, headers) -> startCall(countStatus(call), headers, factory));
  }

  private <Q, R> ServerCall<Q, R> countStatus(ServerCall<Q, R> call) {
    return new SimpleForwardingServerCall<>(call) {
      @Override
      public void close(Status status, Metadata trailers) {
        String method = String.valueOf(getMethodDescriptor().getBareMethodName());
        registry
            .counter("rowshard.gateway.calls", "method", method, "status", status.getCode().name())
            .increment();
        super.close(status, trailers);
      }
    };
  }

  private <Q, R> ServerCall.Listener<Request<Q>> startCall(
      ServerCall<Request<Q>, R> call, Metadata headers, CallFactory<Q, R> factory) {
    if (!callSlots.tryAcquire()) {
      return refuseCall(
          call,
          Status.UNAVAILABLE.withDescription(
              "the gateway has reached --max-calls=" + maxCallCount));
    }
    ClientPool.Lease lease;
    try {
      lease = clients.acquireClient(authenticateCaller(call));
    } catch (RuntimeException | OutOfMemoryError e) {
      callSlots.release();
      return refuseCall(call, Errors.toStatus(e));
    }
    ServerCall.Listener<Request<Q>> listener = factory.createCall(call, headers, lease.client());
    return new SimpleForwardingServerCallListener<>(listener) {
      @Override
      public void onMessage(Request<Q> request) {
        CallInterrupter.runInterruptibly(() -> listener.onMessage(request));
      }

      @Override
      public void onReady() {
        CallInterrupter.runInterruptibly(listener::onReady);
      }

      @Override
      public void onCancel() {
        releaseCall();
        super.onCancel();
      }

      @Override
      public void onComplete() {
        releaseCall();
      }

      private void releaseCall() {
        writeCalls.remove(call);
        lease.releaser().run();
        callSlots.release();
      }
    };
  }

  private static <Q> ServerCall.Listener<Q> refuseCall(ServerCall<Q, ?> call, Status status) {
    call.close(status, new Metadata());
    return new ServerCall.Listener<>() {};
  }

  private static PeerIdentity authenticateCaller(ServerCall<?, ?> call) {
    SSLSession session = call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION);
    if (session == null) {
      return PeerIdentity.UNAUTHENTICATED;
    }
    PeerIdentity caller;
    try {
      caller = TlsCredentials.getPeerIdentity(session);
    } catch (SSLException e) {
      throw Status.UNAUTHENTICATED.withDescription(e.getMessage()).asRuntimeException();
    }
    if (!caller.role().includes(PeerIdentity.Role.CLIENT)) {
      throw Status.PERMISSION_DENIED
          .withDescription(
              "role CLIENT is required, but certificate '%s' has role %s"
                  .formatted(caller.name(), caller.role()))
          .asRuntimeException();
    }
    return caller;
  }
}

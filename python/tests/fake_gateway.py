"""A gateway in the test's process, whose outcomes the test decides."""

import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import grpc

from rowshard.gateway.v1 import gateway_pb2 as api

MutationHandler = Callable[[api.Mutation], api.Outcome | None]


def save_mutation(mutation: api.Mutation) -> api.Outcome:
    return api.Outcome(id=mutation.id, status=api.Outcome.SAVED)


def reject_mutation(mutation: api.Mutation, code: str = "INVALID_ARGUMENT") -> api.Outcome:
    return api.Outcome(id=mutation.id, status=api.Outcome.NOT_APPLIED, error_code=code)


@contextmanager
def start_fake_gateway(
    handler: MutationHandler = save_mutation,
    release: str = "test",
    **read_methods: Callable[[], Iterator[bytes]],
) -> Iterator[str]:
    """Yields the address. A mutation for which `handler` returns None gets no outcome."""
    lock = threading.Lock()

    def write(requests: Iterator[bytes], context: grpc.ServicerContext) -> Iterator[bytes]:
        context.send_initial_metadata([("rowshard-release", release)])
        for request in map(api.WriteRequest.FromString, requests):
            with lock:
                outcomes = [outcome for outcome in map(handler, request.mutations) if outcome]
            yield api.WriteResponse(outcomes=outcomes).SerializeToString()

    methods = {
        name: grpc.unary_stream_rpc_method_handler(lambda *_, method=method: method())
        for name, method in read_methods.items()
    }
    methods["Write"] = grpc.stream_stream_rpc_method_handler(write)
    service = grpc.method_handlers_generic_handler("rowshard.gateway.v1.Gateway", methods)
    options = [("grpc.http2.max_ping_strikes", 0)]
    server = grpc.server(ThreadPoolExecutor(8), [service], options=options)
    address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
    server.start()
    try:
        yield address
    finally:
        server.stop(0).wait()

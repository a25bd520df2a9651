"""The package's exceptions."""

import enum
import re

import grpc


class RowshardError(Exception):
    """A failed call. `code` is a stable name of the cause, such as TABLE_NOT_FOUND or TIMEOUT."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class WriteStatus(enum.Enum):
    """What a failed write has done."""

    NOT_APPLIED = "has no effect, now or later"
    UNKNOWN = "takes effect once or not at all"


class WriteError(RowshardError):
    """A failed write. Repeat it with `idempotency_key`, so that it takes effect once."""

    def __init__(
        self,
        code: str,
        message: str,
        status: WriteStatus,
        table: str,
        row_key: bytes,
        idempotency_key: bytes | None,
    ) -> None:
        super().__init__(code, message)
        self.args = (code, message, status, table, row_key, idempotency_key)
        self.status = status
        self.table = table
        self.row_key = row_key
        self.idempotency_key = idempotency_key

    def __str__(self) -> str:
        target = f"table={self.table} row_key={self.row_key[:64]!r}"
        return f"{self.code}: the write to {target} {self.status.value}: {self.message}"


class FlushError(RowshardError):
    """The writes that have failed since the previous flush. `failures` lists the first 100,000."""

    def __init__(self, failure_count: int, failures: list[WriteError]) -> None:
        super().__init__("WRITES_FAILED", f"failure_count={failure_count}; first: {failures[0]}")
        self.args = (failure_count, failures)
        self.failure_count = failure_count
        self.failures = failures


_PERMANENT_CODES = frozenset(
    {
        grpc.StatusCode.FAILED_PRECONDITION,
        grpc.StatusCode.INVALID_ARGUMENT,
        grpc.StatusCode.NOT_FOUND,
        grpc.StatusCode.PERMISSION_DENIED,
        grpc.StatusCode.UNAUTHENTICATED,
        grpc.StatusCode.UNIMPLEMENTED,
    }
)


def is_permanent(failure: grpc.RpcError) -> bool:
    """Returns whether every gateway would refuse the call again."""
    return failure.code() in _PERMANENT_CODES


def convert_rpc_error(failure: grpc.RpcError, address: str) -> RowshardError:
    """Prefers the code at the start of a gateway's message to gRPC's less specific one."""
    details = failure.details() or ""
    match = re.fullmatch(r"([A-Z_]+): (.*)", details, re.DOTALL)
    code, message = match.groups() if match else (failure.code().name, details)
    return RowshardError(code, f"gateway={address}: {message}")

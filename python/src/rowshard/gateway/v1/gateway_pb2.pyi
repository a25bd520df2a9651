from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class WriteRequest(_message.Message):
    __slots__ = ("mutations", "flush", "send_time_millis")
    MUTATIONS_FIELD_NUMBER: _ClassVar[int]
    FLUSH_FIELD_NUMBER: _ClassVar[int]
    SEND_TIME_MILLIS_FIELD_NUMBER: _ClassVar[int]
    mutations: _containers.RepeatedCompositeFieldContainer[Mutation]
    flush: bool
    send_time_millis: int
    def __init__(self, mutations: _Optional[_Iterable[_Union[Mutation, _Mapping]]] = ..., flush: bool = ..., send_time_millis: _Optional[int] = ...) -> None: ...

class Mutation(_message.Message):
    __slots__ = ("id", "table", "row_key", "put", "delete", "increment", "append", "idempotency_key", "event_time_millis", "condition", "retry_age_millis")
    ID_FIELD_NUMBER: _ClassVar[int]
    TABLE_FIELD_NUMBER: _ClassVar[int]
    ROW_KEY_FIELD_NUMBER: _ClassVar[int]
    PUT_FIELD_NUMBER: _ClassVar[int]
    DELETE_FIELD_NUMBER: _ClassVar[int]
    INCREMENT_FIELD_NUMBER: _ClassVar[int]
    APPEND_FIELD_NUMBER: _ClassVar[int]
    IDEMPOTENCY_KEY_FIELD_NUMBER: _ClassVar[int]
    EVENT_TIME_MILLIS_FIELD_NUMBER: _ClassVar[int]
    CONDITION_FIELD_NUMBER: _ClassVar[int]
    RETRY_AGE_MILLIS_FIELD_NUMBER: _ClassVar[int]
    id: int
    table: str
    row_key: bytes
    put: Put
    delete: Delete
    increment: Increment
    append: Append
    idempotency_key: bytes
    event_time_millis: int
    condition: Condition
    retry_age_millis: int
    def __init__(self, id: _Optional[int] = ..., table: _Optional[str] = ..., row_key: _Optional[bytes] = ..., put: _Optional[_Union[Put, _Mapping]] = ..., delete: _Optional[_Union[Delete, _Mapping]] = ..., increment: _Optional[_Union[Increment, _Mapping]] = ..., append: _Optional[_Union[Append, _Mapping]] = ..., idempotency_key: _Optional[bytes] = ..., event_time_millis: _Optional[int] = ..., condition: _Optional[_Union[Condition, _Mapping]] = ..., retry_age_millis: _Optional[int] = ...) -> None: ...

class Put(_message.Message):
    __slots__ = ("cells", "timestamp_millis")
    CELLS_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_MILLIS_FIELD_NUMBER: _ClassVar[int]
    cells: _containers.RepeatedCompositeFieldContainer[Cell]
    timestamp_millis: int
    def __init__(self, cells: _Optional[_Iterable[_Union[Cell, _Mapping]]] = ..., timestamp_millis: _Optional[int] = ...) -> None: ...

class Delete(_message.Message):
    __slots__ = ("columns",)
    COLUMNS_FIELD_NUMBER: _ClassVar[int]
    columns: _containers.RepeatedScalarFieldContainer[bytes]
    def __init__(self, columns: _Optional[_Iterable[bytes]] = ...) -> None: ...

class Increment(_message.Message):
    __slots__ = ("deltas",)
    DELTAS_FIELD_NUMBER: _ClassVar[int]
    deltas: _containers.RepeatedCompositeFieldContainer[Counter]
    def __init__(self, deltas: _Optional[_Iterable[_Union[Counter, _Mapping]]] = ...) -> None: ...

class Append(_message.Message):
    __slots__ = ("suffixes",)
    SUFFIXES_FIELD_NUMBER: _ClassVar[int]
    suffixes: _containers.RepeatedCompositeFieldContainer[Cell]
    def __init__(self, suffixes: _Optional[_Iterable[_Union[Cell, _Mapping]]] = ...) -> None: ...

class Cell(_message.Message):
    __slots__ = ("column", "value")
    COLUMN_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    column: bytes
    value: bytes
    def __init__(self, column: _Optional[bytes] = ..., value: _Optional[bytes] = ...) -> None: ...

class Counter(_message.Message):
    __slots__ = ("column", "value")
    COLUMN_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    column: bytes
    value: int
    def __init__(self, column: _Optional[bytes] = ..., value: _Optional[int] = ...) -> None: ...

class Condition(_message.Message):
    __slots__ = ("column", "operator", "value")
    class Operator(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        OPERATOR_UNSPECIFIED: _ClassVar[Condition.Operator]
        ABSENT: _ClassVar[Condition.Operator]
        PRESENT: _ClassVar[Condition.Operator]
        EQUAL: _ClassVar[Condition.Operator]
        NOT_EQUAL: _ClassVar[Condition.Operator]
        LESS: _ClassVar[Condition.Operator]
        LESS_OR_EQUAL: _ClassVar[Condition.Operator]
        GREATER: _ClassVar[Condition.Operator]
        GREATER_OR_EQUAL: _ClassVar[Condition.Operator]
    OPERATOR_UNSPECIFIED: Condition.Operator
    ABSENT: Condition.Operator
    PRESENT: Condition.Operator
    EQUAL: Condition.Operator
    NOT_EQUAL: Condition.Operator
    LESS: Condition.Operator
    LESS_OR_EQUAL: Condition.Operator
    GREATER: Condition.Operator
    GREATER_OR_EQUAL: Condition.Operator
    COLUMN_FIELD_NUMBER: _ClassVar[int]
    OPERATOR_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    column: bytes
    operator: Condition.Operator
    value: bytes
    def __init__(self, column: _Optional[bytes] = ..., operator: _Optional[_Union[Condition.Operator, str]] = ..., value: _Optional[bytes] = ...) -> None: ...

class WriteResponse(_message.Message):
    __slots__ = ("outcomes",)
    OUTCOMES_FIELD_NUMBER: _ClassVar[int]
    outcomes: _containers.RepeatedCompositeFieldContainer[Outcome]
    def __init__(self, outcomes: _Optional[_Iterable[_Union[Outcome, _Mapping]]] = ...) -> None: ...

class Outcome(_message.Message):
    __slots__ = ("id", "status", "condition_failed", "duplicate", "counters", "error_code", "error_message", "retryable", "throttled")
    class Status(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        STATUS_UNSPECIFIED: _ClassVar[Outcome.Status]
        SAVED: _ClassVar[Outcome.Status]
        NOT_APPLIED: _ClassVar[Outcome.Status]
        UNKNOWN: _ClassVar[Outcome.Status]
    STATUS_UNSPECIFIED: Outcome.Status
    SAVED: Outcome.Status
    NOT_APPLIED: Outcome.Status
    UNKNOWN: Outcome.Status
    ID_FIELD_NUMBER: _ClassVar[int]
    STATUS_FIELD_NUMBER: _ClassVar[int]
    CONDITION_FAILED_FIELD_NUMBER: _ClassVar[int]
    DUPLICATE_FIELD_NUMBER: _ClassVar[int]
    COUNTERS_FIELD_NUMBER: _ClassVar[int]
    ERROR_CODE_FIELD_NUMBER: _ClassVar[int]
    ERROR_MESSAGE_FIELD_NUMBER: _ClassVar[int]
    RETRYABLE_FIELD_NUMBER: _ClassVar[int]
    THROTTLED_FIELD_NUMBER: _ClassVar[int]
    id: int
    status: Outcome.Status
    condition_failed: bool
    duplicate: bool
    counters: _containers.RepeatedCompositeFieldContainer[Counter]
    error_code: str
    error_message: str
    retryable: bool
    throttled: bool
    def __init__(self, id: _Optional[int] = ..., status: _Optional[_Union[Outcome.Status, str]] = ..., condition_failed: bool = ..., duplicate: bool = ..., counters: _Optional[_Iterable[_Union[Counter, _Mapping]]] = ..., error_code: _Optional[str] = ..., error_message: _Optional[str] = ..., retryable: bool = ..., throttled: bool = ...) -> None: ...

class Selection(_message.Message):
    __slots__ = ("columns", "start_time_millis", "end_time_millis", "keys_only")
    COLUMNS_FIELD_NUMBER: _ClassVar[int]
    START_TIME_MILLIS_FIELD_NUMBER: _ClassVar[int]
    END_TIME_MILLIS_FIELD_NUMBER: _ClassVar[int]
    KEYS_ONLY_FIELD_NUMBER: _ClassVar[int]
    columns: _containers.RepeatedScalarFieldContainer[bytes]
    start_time_millis: int
    end_time_millis: int
    keys_only: bool
    def __init__(self, columns: _Optional[_Iterable[bytes]] = ..., start_time_millis: _Optional[int] = ..., end_time_millis: _Optional[int] = ..., keys_only: bool = ...) -> None: ...

class Row(_message.Message):
    __slots__ = ("key", "cells")
    KEY_FIELD_NUMBER: _ClassVar[int]
    CELLS_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    cells: _containers.RepeatedCompositeFieldContainer[StoredCell]
    def __init__(self, key: _Optional[bytes] = ..., cells: _Optional[_Iterable[_Union[StoredCell, _Mapping]]] = ...) -> None: ...

class StoredCell(_message.Message):
    __slots__ = ("column", "value", "timestamp_millis")
    COLUMN_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_MILLIS_FIELD_NUMBER: _ClassVar[int]
    column: bytes
    value: bytes
    timestamp_millis: int
    def __init__(self, column: _Optional[bytes] = ..., value: _Optional[bytes] = ..., timestamp_millis: _Optional[int] = ...) -> None: ...

class GetRequest(_message.Message):
    __slots__ = ("table", "row_key", "selection")
    TABLE_FIELD_NUMBER: _ClassVar[int]
    ROW_KEY_FIELD_NUMBER: _ClassVar[int]
    SELECTION_FIELD_NUMBER: _ClassVar[int]
    table: str
    row_key: bytes
    selection: Selection
    def __init__(self, table: _Optional[str] = ..., row_key: _Optional[bytes] = ..., selection: _Optional[_Union[Selection, _Mapping]] = ...) -> None: ...

class GetResponse(_message.Message):
    __slots__ = ("row",)
    ROW_FIELD_NUMBER: _ClassVar[int]
    row: Row
    def __init__(self, row: _Optional[_Union[Row, _Mapping]] = ...) -> None: ...

class ScanRequest(_message.Message):
    __slots__ = ("table", "start_key", "end_key", "selection", "reverse", "row_limit")
    TABLE_FIELD_NUMBER: _ClassVar[int]
    START_KEY_FIELD_NUMBER: _ClassVar[int]
    END_KEY_FIELD_NUMBER: _ClassVar[int]
    SELECTION_FIELD_NUMBER: _ClassVar[int]
    REVERSE_FIELD_NUMBER: _ClassVar[int]
    ROW_LIMIT_FIELD_NUMBER: _ClassVar[int]
    table: str
    start_key: bytes
    end_key: bytes
    selection: Selection
    reverse: bool
    row_limit: int
    def __init__(self, table: _Optional[str] = ..., start_key: _Optional[bytes] = ..., end_key: _Optional[bytes] = ..., selection: _Optional[_Union[Selection, _Mapping]] = ..., reverse: bool = ..., row_limit: _Optional[int] = ...) -> None: ...

class ScanResponse(_message.Message):
    __slots__ = ("rows", "resume_key")
    ROWS_FIELD_NUMBER: _ClassVar[int]
    RESUME_KEY_FIELD_NUMBER: _ClassVar[int]
    rows: _containers.RepeatedCompositeFieldContainer[Row]
    resume_key: bytes
    def __init__(self, rows: _Optional[_Iterable[_Union[Row, _Mapping]]] = ..., resume_key: _Optional[bytes] = ...) -> None: ...

class ListRangesRequest(_message.Message):
    __slots__ = ("table",)
    TABLE_FIELD_NUMBER: _ClassVar[int]
    table: str
    def __init__(self, table: _Optional[str] = ...) -> None: ...

class ListRangesResponse(_message.Message):
    __slots__ = ("ranges",)
    RANGES_FIELD_NUMBER: _ClassVar[int]
    ranges: _containers.RepeatedCompositeFieldContainer[Range]
    def __init__(self, ranges: _Optional[_Iterable[_Union[Range, _Mapping]]] = ...) -> None: ...

class Range(_message.Message):
    __slots__ = ("start_key", "end_key", "server_address")
    START_KEY_FIELD_NUMBER: _ClassVar[int]
    END_KEY_FIELD_NUMBER: _ClassVar[int]
    SERVER_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    start_key: bytes
    end_key: bytes
    server_address: str
    def __init__(self, start_key: _Optional[bytes] = ..., end_key: _Optional[bytes] = ..., server_address: _Optional[str] = ...) -> None: ...

class CreateChangeCursorRequest(_message.Message):
    __slots__ = ("table", "start")
    class Start(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        START_UNSPECIFIED: _ClassVar[CreateChangeCursorRequest.Start]
        LATEST: _ClassVar[CreateChangeCursorRequest.Start]
        EARLIEST: _ClassVar[CreateChangeCursorRequest.Start]
        FULL_COPY: _ClassVar[CreateChangeCursorRequest.Start]
    START_UNSPECIFIED: CreateChangeCursorRequest.Start
    LATEST: CreateChangeCursorRequest.Start
    EARLIEST: CreateChangeCursorRequest.Start
    FULL_COPY: CreateChangeCursorRequest.Start
    TABLE_FIELD_NUMBER: _ClassVar[int]
    START_FIELD_NUMBER: _ClassVar[int]
    table: str
    start: CreateChangeCursorRequest.Start
    def __init__(self, table: _Optional[str] = ..., start: _Optional[_Union[CreateChangeCursorRequest.Start, str]] = ...) -> None: ...

class CreateChangeCursorResponse(_message.Message):
    __slots__ = ("cursor",)
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    cursor: bytes
    def __init__(self, cursor: _Optional[bytes] = ...) -> None: ...

class RepartitionChangeCursorsRequest(_message.Message):
    __slots__ = ("cursors", "consumer_count")
    CURSORS_FIELD_NUMBER: _ClassVar[int]
    CONSUMER_COUNT_FIELD_NUMBER: _ClassVar[int]
    cursors: _containers.RepeatedScalarFieldContainer[bytes]
    consumer_count: int
    def __init__(self, cursors: _Optional[_Iterable[bytes]] = ..., consumer_count: _Optional[int] = ...) -> None: ...

class RepartitionChangeCursorsResponse(_message.Message):
    __slots__ = ("cursors",)
    CURSORS_FIELD_NUMBER: _ClassVar[int]
    cursors: _containers.RepeatedScalarFieldContainer[bytes]
    def __init__(self, cursors: _Optional[_Iterable[bytes]] = ...) -> None: ...

class ReadChangesRequest(_message.Message):
    __slots__ = ("cursor", "resync")
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    RESYNC_FIELD_NUMBER: _ClassVar[int]
    cursor: bytes
    resync: bool
    def __init__(self, cursor: _Optional[bytes] = ..., resync: bool = ...) -> None: ...

class ReadChangesResponse(_message.Message):
    __slots__ = ("changes", "batch_end")
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    BATCH_END_FIELD_NUMBER: _ClassVar[int]
    changes: _containers.RepeatedCompositeFieldContainer[Change]
    batch_end: BatchEnd
    def __init__(self, changes: _Optional[_Iterable[_Union[Change, _Mapping]]] = ..., batch_end: _Optional[_Union[BatchEnd, _Mapping]] = ...) -> None: ...

class BatchEnd(_message.Message):
    __slots__ = ("cursor", "watermark_millis", "delay_reason")
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    WATERMARK_MILLIS_FIELD_NUMBER: _ClassVar[int]
    DELAY_REASON_FIELD_NUMBER: _ClassVar[int]
    cursor: bytes
    watermark_millis: int
    delay_reason: str
    def __init__(self, cursor: _Optional[bytes] = ..., watermark_millis: _Optional[int] = ..., delay_reason: _Optional[str] = ...) -> None: ...

class Change(_message.Message):
    __slots__ = ("type", "row_key", "end_key", "position", "timestamp_millis", "deletes_row", "cells")
    class Type(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        TYPE_UNSPECIFIED: _ClassVar[Change.Type]
        MUTATION: _ClassVar[Change.Type]
        STATE: _ClassVar[Change.Type]
        RESET: _ClassVar[Change.Type]
    TYPE_UNSPECIFIED: Change.Type
    MUTATION: Change.Type
    STATE: Change.Type
    RESET: Change.Type
    TYPE_FIELD_NUMBER: _ClassVar[int]
    ROW_KEY_FIELD_NUMBER: _ClassVar[int]
    END_KEY_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_MILLIS_FIELD_NUMBER: _ClassVar[int]
    DELETES_ROW_FIELD_NUMBER: _ClassVar[int]
    CELLS_FIELD_NUMBER: _ClassVar[int]
    type: Change.Type
    row_key: bytes
    end_key: bytes
    position: int
    timestamp_millis: int
    deletes_row: bool
    cells: _containers.RepeatedCompositeFieldContainer[ChangedCell]
    def __init__(self, type: _Optional[_Union[Change.Type, str]] = ..., row_key: _Optional[bytes] = ..., end_key: _Optional[bytes] = ..., position: _Optional[int] = ..., timestamp_millis: _Optional[int] = ..., deletes_row: bool = ..., cells: _Optional[_Iterable[_Union[ChangedCell, _Mapping]]] = ...) -> None: ...

class ChangedCell(_message.Message):
    __slots__ = ("type", "column", "value", "timestamp_millis")
    class Type(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        TYPE_UNSPECIFIED: _ClassVar[ChangedCell.Type]
        VALUE: _ClassVar[ChangedCell.Type]
        TIMESTAMPED_VALUE: _ClassVar[ChangedCell.Type]
        SUFFIX: _ClassVar[ChangedCell.Type]
        DELETION: _ClassVar[ChangedCell.Type]
    TYPE_UNSPECIFIED: ChangedCell.Type
    VALUE: ChangedCell.Type
    TIMESTAMPED_VALUE: ChangedCell.Type
    SUFFIX: ChangedCell.Type
    DELETION: ChangedCell.Type
    TYPE_FIELD_NUMBER: _ClassVar[int]
    COLUMN_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_MILLIS_FIELD_NUMBER: _ClassVar[int]
    type: ChangedCell.Type
    column: bytes
    value: bytes
    timestamp_millis: int
    def __init__(self, type: _Optional[_Union[ChangedCell.Type, str]] = ..., column: _Optional[bytes] = ..., value: _Optional[bytes] = ..., timestamp_millis: _Optional[int] = ...) -> None: ...

"""Calls the table and connection methods of happybase, and prints the results."""

import sys

import happybase
from Hbase_thrift import AlreadyExists
from Hbase_thrift import IOError as ThriftIOError

FILTERS = [
    "KeyOnlyFilter() AND FirstKeyOnlyFilter()",
    "PrefixFilter('truck-1') OR RowFilter(=, 'regexstring:.*7$')",
    "ColumnPrefixFilter('k')",
    "MultipleColumnPrefixFilter('ci', 'st')",
    "ColumnRangeFilter('city', false, 'state', true)",
    "ColumnPaginationFilter(1, 1)",
    "InclusiveStopFilter('truck-05')",
    "PageFilter(7)",
    "TimestampsFilter(1003, 1020)",
    "FamilyFilter(=, 'binary:m')",
    "QualifierFilter(!=, 'binary:km')",
    "ValueFilter(=, 'substring:ity-3')",
    "SingleColumnValueFilter('d', 'city', =, 'binary:city-2')",
    "SingleColumnValueExcludeFilter('m', 'state', =, 'binary:idle', true, true)",
    "SKIP ValueFilter(!=, 'binary:city-1')",
    "WHILE RowFilter(<, 'binary:truck-04')",
]


def print_call(method, *arguments, **options):
    print(method.__name__, arguments, options)
    result = method(*arguments, **options)
    for item in result if method.__name__ == "scan" else [result]:
        print(" ", item)


def print_failure(method, *arguments):
    try:
        method(*arguments)
    except (AlreadyExists, ThriftIOError) as error:
        print(method.__name__, arguments, type(error).__name__)
    else:
        raise AssertionError(f"{method.__name__}{arguments} succeeded")


def write_rows(table):
    for index in range(40):
        cells = {"d:city": f"city-{index % 5}", "d:km": bytes([index, 0, 255])}
        if index % 3 == 0:
            cells["m:state"] = "idle"
        table.put(f"truck-{index:02}", cells, timestamp=1000 + index)
    table.put("truck-01", {"d:city": "late"}, timestamp=5)
    with table.batch(timestamp=2000, batch_size=4, wal=False) as batch:
        for index in range(40, 50):
            batch.put(f"truck-{index}", {"d:": "", "m:state": "new"})


def read_rows(table):
    print_call(table.row, "truck-01", include_timestamp=True)
    print_call(table.row, "truck-03", columns=["d:km", "m"])
    print_call(table.row, "truck-03", timestamp=1003)
    print_call(table.row, "truck-03", timestamp=1004)
    print_call(table.row, "absent")
    print_call(table.rows, ["truck-09", "absent", "truck-02"], include_timestamp=True)
    print_call(table.cells, "truck-01", "d:city", include_timestamp=True)
    print_call(table.cells, "truck-02", "d:city", versions=1, timestamp=1500)
    print_call(table.scan, include_timestamp=True)
    print_call(
        table.scan, row_start="truck-10", row_stop="truck-15", columns=["d:city"]
    )
    print_call(table.scan, row_prefix=b"truck-2", limit=3, sorted_columns=True)
    print_call(table.scan, row_prefix=b"truck-2", reverse=True)
    print_call(table.scan, timestamp=1005, batch_size=2)
    print_call(table.scan, row_stop="truck-04", scan_batching=2)
    for filter_string in FILTERS:
        print_call(table.scan, columns=["d", "m"], filter=filter_string)


def update_counters(table):
    print_call(table.counter_get, "counters", "c:absent")
    print_call(table.counter_inc, "counters", "c:trips", 5)
    print_call(table.counter_dec, "counters", "c:trips", 7)
    print_call(table.counter_set, "counters", "c:km", 100)
    print_call(table.counter_inc, "counters", "c:km")
    print_failure(table.counter_inc, "truck-01", "d:city")


def delete_rows(table):
    table.delete("truck-00")
    table.delete("truck-03", columns=["d:km"])
    table.delete("truck-06", columns=["d"])
    table.delete("truck-07", timestamp=1006)
    table.delete("truck-08", timestamp=1008)
    with table.batch(transaction=True) as batch:
        batch.delete("truck-09", columns=["m:state"])
        batch.put("truck-09", {"d:city": "moved"})
    print_call(table.scan, row_stop="truck-10")


def manage_tables(connection):
    connection.create_table("temporary", {"d": {"time_to_live": 600}})
    print_failure(connection.create_table, "temporary", {"d": {}})
    print_call(connection.table("temporary").families)
    print_failure(connection.delete_table, "temporary")
    for change_state in (connection.disable_table, connection.enable_table):
        change_state("temporary")
        print_call(connection.is_table_enabled, "temporary")
    print_call(connection.compact_table, "temporary")
    print(b"temporary" in connection.tables())
    connection.delete_table("temporary", disable=True)
    print(b"temporary" in connection.tables())
    print_failure(connection.table("temporary").row, "truck-01")


def main():
    connection = happybase.Connection("127.0.0.1", int(sys.argv[1]))
    # A read before a timestamp could need older versions, of which Thrift allows three by default.
    one_version = {"max_versions": 1}
    connection.create_table("python", {"d": one_version, "m": one_version, "c": {}})
    table = connection.table("python")
    print_call(table.families)
    print([(region["start_key"], region["end_key"]) for region in table.regions()])
    write_rows(table)
    print_failure(table.put, "truck-01", {"absent:city": "Oslo"})
    read_rows(table)
    update_counters(table)
    delete_rows(table)
    manage_tables(connection)
    connection.close()


if __name__ == "__main__":
    main()

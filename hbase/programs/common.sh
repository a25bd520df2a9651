# Sourced by `compare` and by each program's `run`, which prints results that both stores must share.
set -euo pipefail

REPOSITORY=$PROGRAMS_DIRECTORY/../..
BASE_PORT=${BASE_PORT:-23000}
ZOOKEEPER_ADDRESS=127.0.0.1:$BASE_PORT
THRIFT_PORT=$((BASE_PORT + 90))
ROWSHARD_PORT=$((BASE_PORT + 100))

exit_with_error() {
  echo "error: $*" >&2
  exit 1
}

# exec_java PROJECT ARGUMENT...: replaces this shell with a JVM that has the dependencies of
# PROJECT/pom.xml and the adapter. Only HBASE_CONF_DIR selects the store.
exec_java() {
  local classpath options
  classpath=$HBASE_CONF_DIR:$(<"$OUTPUT_DIRECTORY/$1.classpath")
  classpath+=:$OUTPUT_DIRECTORY/rowshard-hbase.jar:$(<"$OUTPUT_DIRECTORY/client.classpath")
  read -r -a options < <("$REPOSITORY/benchmark-hbase/peer/hbase-peer" java-options)
  exec "${JAVA_HOME:+$JAVA_HOME/bin/}java" -cp "$classpath" "${options[@]}" -Xmx2g -XX:+UseSerialGC \
    -XX:TieredStopAtLevel=1 -Dfile.encoding=UTF-8 "-Djava.io.tmpdir=$OUTPUT_DIRECTORY/tmp" "${@:2}"
}

# hbase CLASS ARGUMENT...: as HBase's launcher, which is in no Maven artifact.
hbase() (
  exec_java tools "$@"
)

# print_tables TABLE...
print_tables() {
  hbase "$PROGRAMS_DIRECTORY/tools/PrintTables.java" "$@"
}

# generate_table TABLE ROW_COUNT
generate_table() {
  hbase "$PROGRAMS_DIRECTORY/tools/GenerateTable.java" "$@"
}

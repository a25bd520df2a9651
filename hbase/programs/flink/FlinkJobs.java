import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.types.Row;
import org.apache.flink.util.CollectionUtil;

/** Uses HBase tables as a sink, a scan source and a lookup source, and prints the results. */
public final class FlinkJobs {
  private static final TableEnvironment FLINK =
      TableEnvironment.create(EnvironmentSettings.inStreamingMode());

  public static void main(String[] arguments) throws Exception {
    FLINK.getConfig().set("parallelism.default", "2").set("rest.bind-address", "127.0.0.1");
    declareTables(arguments[0]);
    FLINK
        .executeSql(
            """
            INSERT INTO trips_sink
            SELECT truck, ROW(city, km), ROW(is_loaded), TO_TIMESTAMP_LTZ(id * 1000, 3)
            FROM events WHERE id <= 2000
            """)
        .await();
    printQuery("SELECT * FROM trips");
    printQuery("SELECT truck, m FROM trips WHERE truck > 'truck-95'");

    // The sink deletes a city's row when its count passes the bound.
    FLINK
        .executeSql(
            """
            INSERT INTO totals
            SELECT city, ROW(trip_count, km) FROM (
              SELECT d.city AS city, COUNT(*) AS trip_count, SUM(d.km) AS km
              FROM trips WHERE d.city IS NOT NULL GROUP BY d.city)
            WHERE trip_count < 60
            """)
        .await();
    printQuery("SELECT * FROM totals");

    // The blocking lookup casts its Table to HBase's private HTable.
    printQuery(
        """
        SELECT id, trips.d FROM events
        LEFT JOIN trips /*+ OPTIONS('lookup.async' = 'true') */
          FOR SYSTEM_TIME AS OF events.processing_time ON events.truck = trips.truck
        WHERE id > 1900
        """);
  }

  private static void declareTables(String zookeeperAddress) {
    FLINK.executeSql(
        """
        CREATE TABLE events (
          id BIGINT,
          truck AS 'truck-' || CAST(id AS STRING),
          city AS CASE WHEN id % 10 > 0 THEN 'city-' || CAST(FLOOR(SQRT(id)) AS STRING) END,
          km AS id * 7 % 500,
          is_loaded AS id % 3 = 0,
          processing_time AS PROCTIME())
        WITH ('connector' = 'datagen',
          'fields.id.kind' = 'sequence', 'fields.id.start' = '1', 'fields.id.end' = '2100')
        """);
    String statement =
        "CREATE TABLE %s (%s) WITH ('connector' = 'hbase-2.2', 'table-name' = '%s',"
            + " 'zookeeper.quorum' = '%s')";
    String tripColumns =
        "truck STRING PRIMARY KEY NOT ENFORCED,"
            + " d ROW<city STRING, km BIGINT>, m ROW<is_loaded BOOLEAN>";
    String sinkColumns = tripColumns + ", event_time TIMESTAMP_LTZ(3) METADATA FROM 'timestamp'";
    String totalColumns =
        "city STRING PRIMARY KEY NOT ENFORCED, d ROW<trip_count BIGINT, km BIGINT>";
    FLINK.executeSql(statement.formatted("trips", tripColumns, "trips", zookeeperAddress));
    FLINK.executeSql(statement.formatted("trips_sink", sinkColumns, "trips", zookeeperAddress));
    FLINK.executeSql(statement.formatted("totals", totalColumns, "totals", zookeeperAddress));
  }

  private static void printQuery(String query) {
    System.out.println(query);
    CollectionUtil.iteratorToList(FLINK.executeSql(query).collect()).stream()
        .map(Row::toString)
        .sorted()
        .forEach(System.out::println);
  }
}

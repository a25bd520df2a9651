import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.janusgraph.core.JanusGraph;
import org.janusgraph.core.JanusGraphFactory;
import org.janusgraph.example.GraphOfTheGodsFactory;

/** Loads JanusGraph's example graph, queries and changes it, reopens it, and drops it. */
public final class GraphQueries {
  public static void main(String[] arguments) throws Exception {
    JanusGraphFactory.Builder factory =
        JanusGraphFactory.build()
            .set("storage.backend", "hbase")
            .set("graph.timestamps", "MILLI")
            .set("log.tx.ttl", "2147483647000") // HBase's FOREVER, as in the other families.
            .set("storage.hostname", arguments[0]);
    try (JanusGraph graph = factory.open()) {
      GraphOfTheGodsFactory.loadWithoutMixedIndex(graph, true);
      GraphTraversalSource source = graph.traversal();
      printQueries(source);
      source.V().has("name", "hydra").drop().iterate();
      source.V().has("name", "hercules").property("age", 31).iterate();
      graph.tx().commit();
    }
    try (JanusGraph graph = factory.open()) {
      printQueries(graph.traversal());
      JanusGraphFactory.drop(graph);
    }
    try (JanusGraph graph = factory.open()) {
      printSorted(graph.traversal().V().count());
    }
  }

  private static void printQueries(GraphTraversalSource source) {
    printSorted(source.V().valueMap("name", "age"));
    printSorted(source.E().label());
    printSorted(source.V().has("name", "saturn").in("father").in("father").values("name"));
    printSorted(
        source.V().has("name", "hercules").outE("battled").has("time", P.gt(1)).values("time"));
  }

  private static void printSorted(Traversal<?, ?> traversal) {
    traversal.toStream().map(String::valueOf).sorted().forEach(System.out::println);
  }
}

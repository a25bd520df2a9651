package example;

import java.util.List;
import org.apache.spark.SparkConf;
import org.apache.spark.api.java.JavaSparkContext;

/** Runs the snippet in a Spark task. */
public class Main {
  public static void main(String[] arguments) {
    SparkConf configuration =
        new SparkConf().set("spark.driver.host", "127.0.0.1").set("spark.ui.enabled", "false");
    try (var spark = new JavaSparkContext("local[2]", "rowshard", configuration)) {
      spark.parallelize(List.of(1)).repartition(1).foreach(element -> ReadmeSnippet.run());
    }
  }
}

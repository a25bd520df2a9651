package org.apache.kafka.connect.runtime;

import com.google.common.base.Ascii;
import com.google.common.reflect.Reflection;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.internals.Plugin;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.connect.runtime.errors.ErrorHandlingMetrics;
import org.apache.kafka.connect.runtime.errors.ErrorReporter;
import org.apache.kafka.connect.runtime.errors.RetryWithToleranceOperator;
import org.apache.kafka.connect.runtime.errors.ToleranceType;
import org.apache.kafka.connect.runtime.errors.WorkerErrantRecordReporter;
import org.apache.kafka.connect.runtime.isolation.LoaderSwap;
import org.apache.kafka.connect.runtime.standalone.StandaloneConfig;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.apache.kafka.connect.storage.ClusterConfigState;
import org.apache.kafka.connect.storage.Converter;
import org.apache.kafka.connect.storage.StringConverter;
import org.apache.kafka.connect.transforms.Transformation;
import org.apache.kafka.connect.util.ConnectorTaskId;

/** Runs Kafka's {@link WorkerSinkTask}, which is package-private, one iteration at a time. */
public final class WorkerTaskDriver {
  private static final String STRING_CONVERTER = StringConverter.class.getName();
  private static final WorkerConfig CONFIG =
      new StandaloneConfig(
          Map.of(
              "bootstrap.servers", "127.0.0.1:9092",
              "key.converter", STRING_CONVERTER,
              "value.converter", STRING_CONVERTER,
              "offset.storage.file.filename", "unused",
              "offset.flush.interval.ms", "1000",
              "topic.tracking.enable", "false",
              "metric.reporters", ""));

  private final WorkerSinkTask workerTask;

  /** Starts {@code task} with a dead-letter queue, and unlimited retries of conversions. */
  public WorkerTaskDriver(
      SinkTask task,
      Map<String, String> settings,
      Consumer<byte[], byte[]> consumer,
      Converter valueConverter,
      Transformation<SinkRecord> transformation,
      ErrorReporter<ConsumerRecord<byte[], byte[]>> deadLetterQueue,
      Time time) {
    var id = new ConnectorTaskId("sink", 0);
    var metrics = new ConnectMetrics("worker", CONFIG, time, "cluster");
    var errorMetrics = new ErrorHandlingMetrics(id, metrics);
    var operator =
        new RetryWithToleranceOperator<ConsumerRecord<byte[], byte[]>>(
            -1,
            1,
            ToleranceType.valueOf(Ascii.toUpperCase(settings.get("errors.tolerance"))),
            time,
            errorMetrics);
    var textConverter = new StringConverter();
    textConverter.configure(Map.of(), /* isKey= */ true);
    Function<ClassLoader, LoaderSwap> swapper =
        loader -> new LoaderSwap(Thread.currentThread().getContextClassLoader());
    var stage =
        new TransformationStage<>(
            Plugin.wrapInstance(transformation, null, "transforms"), "route", "1", swapper);
    workerTask =
        new WorkerSinkTask(
            id,
            task,
            Reflection.newProxy(TaskStatus.Listener.class, (proxy, method, arguments) -> null),
            TargetState.STARTED,
            CONFIG,
            ClusterConfigState.EMPTY,
            metrics,
            Plugin.wrapInstance(textConverter, null, "key.converter"),
            Plugin.wrapInstance(valueConverter, null, "value.converter"),
            errorMetrics,
            Plugin.wrapInstance(textConverter, null, "header.converter"),
            new TransformationChain<>(List.of(stage), operator),
            consumer,
            getClass().getClassLoader(),
            time,
            operator,
            new WorkerErrantRecordReporter(operator, textConverter, valueConverter, textConverter),
            null,
            () -> List.of(deadLetterQueue),
            null,
            swapper);
    workerTask.initialize(new TaskConfig(settings));
    workerTask.doStart();
  }

  public void runIteration() {
    workerTask.iteration();
  }

  public void setPaused(boolean isPaused) {
    workerTask.transitionTo(isPaused ? TargetState.PAUSED : TargetState.STARTED);
  }

  /** Abandons the task, as a worker does after the timeout of its stop. */
  public void cancelTask() {
    workerTask.cancel();
  }

  /** Commits as a task does after a stop or a failure, and closes the task. */
  public void stopTask() {
    workerTask.stop();
    try {
      workerTask.execute();
    } finally {
      workerTask.doClose();
    }
  }
}

package io.rowshard.testing.simulation;

import static java.lang.invoke.MethodType.methodType;

import io.rowshard.testing.bytecode.MeteredThread;
import io.rowshard.testing.bytecode.Rewrite;
import io.rowshard.testing.bytecode.RewritingClassLoader;
import io.rowshard.testing.history.Violation;
import io.rowshard.testing.history.ViolationError;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.util.List;
import java.util.SortedMap;

/** Runs {@link ClusterSimulation} with either the production classes or rewritten ones. */
public interface SeedRunner {
  /**
   * The outcome of a seed that passed.
   *
   * @param traceHash differs between executions that differ in any event or frame
   * @param counts how often each fault and code path was reached
   */
  record Result(long traceHash, SortedMap<String, Long> counts) {}

  /** Loads the product with {@code rewrites}, and with steps that take virtual time. */
  static SeedRunner create(List<Rewrite> rewrites) {
    return create(ClusterSimulation.class, rewrites);
  }

  /** Like the other overload, for any class with the static method {@link #runSeed}. */
  static SeedRunner create(Class<?> simulationClass, List<Rewrite> rewrites) {
    List<Class<?>> sharedClasses =
        List.of(SeedRunner.class, FaultType.class, Violation.class, ViolationError.class);
    Class<?> simulation =
        new RewritingClassLoader(rewrites, sharedClasses).loadCopy(simulationClass);
    try {
      MethodHandle runSeed =
          MethodHandles.publicLookup()
              .findStatic(simulation, "runSeed", methodType(Result.class, long.class, List.class));
      SeedRunner runner = MethodHandleProxies.asInterfaceInstance(SeedRunner.class, runSeed);
      return (seed, faultTypes) -> MeteredThread.runTask(() -> runner.runSeed(seed, faultTypes));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot call runSeed of " + simulationClass, e);
    }
  }

  /** Throws an {@link AssertionError} if a check fails or a node aborts. */
  Result runSeed(long seed, List<FaultType> faultTypes);
}

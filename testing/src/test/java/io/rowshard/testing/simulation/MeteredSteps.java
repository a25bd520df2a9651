package io.rowshard.testing.simulation;

import io.rowshard.testing.bytecode.MeteredThread;
import io.rowshard.testing.bytecode.RewritingClassLoader;
import java.lang.reflect.Method;
import java.util.List;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.platform.commons.support.ReflectionSupport;

/**
 * Runs parameterized tests on a copy of the product whose steps take virtual time. Each invocation
 * gets a new instance of a copy of the test class, so its arguments must be of JDK types.
 */
final class MeteredSteps implements InvocationInterceptor {
  private static final RewritingClassLoader LOADER = new RewritingClassLoader(List.of(), List.of());

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> call,
      ExtensionContext context)
      throws NoSuchMethodException {
    invocation.skip();
    Class<?> copy = LOADER.loadCopy(call.getTargetClass());
    Method method =
        copy.getDeclaredMethod(
            call.getExecutable().getName(), call.getExecutable().getParameterTypes());
    MeteredThread.runTask(
        () -> {
          Object test = ReflectionSupport.newInstance(copy);
          ReflectionSupport.invokeMethod(method, test, call.getArguments().toArray());
          return test;
        });
  }
}

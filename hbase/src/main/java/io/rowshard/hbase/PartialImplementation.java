package io.rowshard.hbase;

import static java.util.Objects.requireNonNullElse;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Optional;

/**
 * Implements an interface with the public methods of objects that have only some of them. HBase's
 * {@code Admin} has about 200 abstract methods, and each minor release adds more.
 */
final class PartialImplementation {
  private PartialImplementation() {}

  /**
   * A call goes to the first of {@code targets} that has its method. If none has, it runs the
   * method's default, or throws an error that names it.
   */
  static <T> T create(Class<T> type, Object... targets) {
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          for (Object target : targets) {
            Optional<Method> implementation = findImplementation(target, method);
            if (implementation.isPresent()) {
              try {
                return method.getName().equals("equals")
                    ? (Object) (proxy == arguments[0])
                    : implementation.get().invoke(target, arguments);
              } catch (InvocationTargetException e) {
                throw requireNonNullElse(e.getCause(), e);
              }
            }
          }
          return invokeDefault(proxy, method, arguments);
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static Optional<Method> findImplementation(Object target, Method method) {
    try {
      return Optional.of(target.getClass().getMethod(method.getName(), method.getParameterTypes()))
          .filter(implementation -> !implementation.isDefault());
    } catch (NoSuchMethodException e) {
      return Optional.empty();
    }
  }

  private static Object invokeDefault(Object proxy, Method method, Object[] arguments)
      throws Throwable {
    String feature = method.getDeclaringClass().getSimpleName() + "." + method.getName();
    Unsupported.rejectIf(!method.isDefault(), feature);
    try {
      return InvocationHandler.invokeDefault(proxy, method, arguments);
    } catch (UnsupportedOperationException e) {
      // Its message is "Add an implementation!", and its package differs in the shaded client.
      Unsupported.rejectIf(e.getClass().getSimpleName().equals("NotImplementedException"), feature);
      throw e;
    }
  }
}

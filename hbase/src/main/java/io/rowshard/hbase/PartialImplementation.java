package io.rowshard.hbase;

import static java.util.Objects.requireNonNullElse;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;

/**
 * Implements an interface with the public methods of an object that has only some of them. HBase's
 * {@code Admin} has about 200 abstract methods, and each minor release adds more.
 */
final class PartialImplementation {
  private PartialImplementation() {}

  /** A method that {@code target} lacks runs its default, or throws if it has none. */
  static <T> T create(Class<T> type, Object target) {
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          Method implementation;
          try {
            implementation =
                target.getClass().getMethod(method.getName(), method.getParameterTypes());
          } catch (NoSuchMethodException e) {
            Unsupported.rejectIf(
                !method.isDefault(), type.getSimpleName() + "." + method.getName());
            return InvocationHandler.invokeDefault(proxy, method, arguments);
          }
          try {
            return method.getName().equals("equals")
                ? (Object) (proxy == arguments[0])
                : implementation.invoke(target, arguments);
          } catch (InvocationTargetException e) {
            throw requireNonNullElse(e.getCause(), e);
          }
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}

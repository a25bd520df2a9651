package io.rowshard.hbase;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.hbase.client.Result;
import org.jspecify.annotations.Nullable;

/**
 * Implements an interface with the public methods of objects that have only some of them. HBase's
 * {@code Admin} has about 200 abstract methods, and each minor release adds more.
 *
 * <p>Methods are found as method handles, because reflection would load the types of all the
 * object's methods, of which older HBase releases lack some.
 */
final class PartialImplementation {
  private static final Object[] NO_ARGUMENTS = {};

  private record Key(Class<?> targetClass, Method method) {}

  private static final Map<Key, Optional<MethodHandle>> IMPLEMENTATIONS = new ConcurrentHashMap<>();

  private PartialImplementation() {}

  /**
   * A call goes to the first of {@code targets} that has its method. If none has, it runs the
   * method's default, or throws an error that names it. A target's method has the interface's
   * return type or {@code Object}; if it returns the first target, the caller gets the proxy.
   */
  static <T> T create(Class<T> type, Object... targets) {
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          if (method.getName().equals("equals")) {
            return proxy == arguments[0];
          }
          Object result = invoke(proxy, targets, method, arguments);
          return result == targets[0] ? proxy : result;
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static @Nullable Object invoke(
      Object proxy, Object[] targets, Method method, Object @Nullable [] arguments)
      throws Throwable {
    try {
      for (Object target : targets) {
        Optional<MethodHandle> implementation =
            IMPLEMENTATIONS.computeIfAbsent(
                new Key(target.getClass(), method), PartialImplementation::findImplementation);
        if (implementation.isPresent()) {
          return implementation.get().invoke(target, arguments == null ? NO_ARGUMENTS : arguments);
        }
      }
      if (method.isDefault()) {
        return InvocationHandler.invokeDefault(proxy, method, arguments);
      }
    } catch (UnsupportedOperationException e) {
      // Its message is "Add an implementation!", and its package differs in the shaded client.
      if (!e.getClass().getSimpleName().equals("NotImplementedException")) {
        throw e;
      }
    }
    throw Unsupported.create(method.getDeclaringClass().getSimpleName() + "." + method.getName());
  }

  private static Optional<MethodHandle> findImplementation(Key key) {
    Method method = key.method();
    // Table.mutateRow returns a Result since HBase 2.4, and nothing before.
    for (Class<?> returnType : List.of(Object.class, Result.class, method.getReturnType())) {
      try {
        return Optional.of(
            MethodHandles.lookup()
                .findVirtual(
                    key.targetClass(),
                    method.getName(),
                    MethodType.methodType(returnType, method.getParameterTypes()))
                .asFixedArity()
                .asSpreader(Object[].class, method.getParameterCount()));
      } catch (NoSuchMethodException | IllegalAccessException e) {
        // The target may have the method with the next return type.
      }
    }
    return Optional.empty();
  }
}

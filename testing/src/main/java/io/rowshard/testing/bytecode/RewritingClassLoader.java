package io.rowshard.testing.bytecode;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javassist.CannotCompileException;
import javassist.ClassPool;
import javassist.LoaderClassPath;
import javassist.NotFoundException;

/**
 * Loads a private copy of the product and its tests. The product's classes count their work on a
 * {@link MeteredThread}, and some may be rewritten.
 */
public final class RewritingClassLoader extends ClassLoader {
  private static final ClassLoader PARENT = RewritingClassLoader.class.getClassLoader();

  /**
   * Classes that hold no state machine. Generated messages must not be metered in any case: they
   * cache results in static instances, so their work depends on earlier seeds.
   */
  private static final List<String> SHARED_PACKAGES =
      List.of("io.rowshard.protocol.proto.", "io.rowshard.testing.bytecode.");

  /** Never metered, and shared unless one of their classes is rewritten. */
  private static final List<String> RUNTIME_PACKAGES =
      List.of("io.rowshard.runtime.", "io.rowshard.simulator.");

  private final List<String> sharedPrefixes = new ArrayList<>(SHARED_PACKAGES);
  private final Map<String, byte[]> rewrittenBytecode = new HashMap<>();

  /**
   * Applies {@code rewrites}.
   *
   * @param sharedClasses the types that the caller exchanges with the private copy
   * @throws IllegalStateException if the code that a rewrite names has changed
   */
  public RewritingClassLoader(List<Rewrite> rewrites, List<Class<?>> sharedClasses) {
    super(PARENT);
    sharedClasses.forEach(type -> sharedPrefixes.add(type.getName() + "$"));
    if (rewrites.stream().map(Rewrite::getClassName).noneMatch(RewritingClassLoader::isInRuntime)) {
      sharedPrefixes.addAll(RUNTIME_PACKAGES);
    }
    ClassPool pool = new ClassPool(true);
    pool.appendClassPath(new LoaderClassPath(PARENT));
    try {
      for (Rewrite rewrite : rewrites) {
        rewrite.applyTo(pool.get(rewrite.getClassName()));
      }
      for (Rewrite rewrite : rewrites) {
        String name = rewrite.getClassName();
        rewrittenBytecode.put(name, pool.get(name).toBytecode());
      }
    } catch (NotFoundException | CannotCompileException | IOException e) {
      throw new IllegalStateException("cannot apply a rewrite: " + e, e);
    }
  }

  private static boolean isInRuntime(String className) {
    return RUNTIME_PACKAGES.stream().anyMatch(className::startsWith);
  }

  /** Returns this loader's copy of {@code type}. */
  public Class<?> loadCopy(Class<?> type) {
    try {
      return loadClass(type.getName());
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException("cannot read the bytecode of " + type, e);
    }
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!name.startsWith("io.rowshard.")
        || sharedPrefixes.stream().anyMatch((name + "$")::startsWith)) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      if (loaded != null) {
        return loaded;
      }
      byte[] bytecode = readBytecode(name);
      if (!name.startsWith("io.rowshard.testing.") && !isInRuntime(name)) {
        bytecode = WorkInstrumenter.instrumentClass(bytecode);
      }
      return defineClass(name, bytecode, 0, bytecode.length);
    }
  }

  private byte[] readBytecode(String name) throws ClassNotFoundException {
    byte[] rewritten = rewrittenBytecode.get(name);
    if (rewritten != null) {
      return rewritten;
    }
    try (InputStream input = PARENT.getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (input == null) {
        throw new ClassNotFoundException(name);
      }
      return input.readAllBytes();
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }
}

package io.rowshard.testing.simulation;

import static java.lang.invoke.MethodType.methodType;

import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.util.List;
import javassist.CannotCompileException;
import javassist.ClassPool;
import javassist.CtClass;
import javassist.LoaderClassPath;
import javassist.NotFoundException;

/** Loads a private copy of the nodes and the simulation, with one class rewritten. */
final class BugClassLoader extends ClassLoader {
  private static final ClassLoader PARENT = BugClassLoader.class.getClassLoader();

  /** Classes that depend on no node's class. Sharing them saves compiling them again. */
  private static final List<String> SHARED_PREFIXES =
      List.of(
          "io.rowshard.runtime.",
          "io.rowshard.simulator.",
          "io.rowshard.protocol.",
          SeedRunner.class.getName(),
          FaultType.class.getName());

  private final String rewrittenName;
  private final byte[] rewrittenBytecode;

  private BugClassLoader(String rewrittenName, byte[] rewrittenBytecode) {
    super(PARENT);
    this.rewrittenName = rewrittenName;
    this.rewrittenBytecode = rewrittenBytecode;
  }

  /** Throws {@link IllegalStateException} if the code that {@code bug} rewrites has changed. */
  static SeedRunner createRunner(InjectedBug bug) {
    try {
      Rewrite rewrite = bug.createRewrite();
      ClassPool pool = new ClassPool(true);
      pool.appendClassPath(new LoaderClassPath(PARENT));
      CtClass target = pool.get(rewrite.getClassName());
      rewrite.applyTo(target);
      ClassLoader loader = new BugClassLoader(target.getName(), target.toBytecode());
      MethodHandle runSeed =
          MethodHandles.publicLookup()
              .findStatic(
                  loader.loadClass(ClusterSimulation.class.getName()),
                  "runSeed",
                  methodType(SeedRunner.Result.class, long.class, List.class));
      return MethodHandleProxies.asInterfaceInstance(SeedRunner.class, runSeed);
    } catch (NotFoundException
        | CannotCompileException
        | IOException
        | ReflectiveOperationException e) {
      throw new IllegalStateException("cannot inject bug=" + bug + ": " + e, e);
    }
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!name.startsWith("io.rowshard.") || SHARED_PREFIXES.stream().anyMatch(name::startsWith)) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      if (loaded != null) {
        return loaded;
      }
      byte[] bytecode = name.equals(rewrittenName) ? rewrittenBytecode : readBytecode(name);
      return defineClass(name, bytecode, 0, bytecode.length);
    }
  }

  private static byte[] readBytecode(String name) throws ClassNotFoundException {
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

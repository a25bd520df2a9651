package io.rowshard.testing.bytecode;

import javassist.CannotCompileException;
import javassist.CtBehavior;
import javassist.CtClass;
import javassist.NotFoundException;
import javassist.expr.ExprEditor;
import javassist.expr.FieldAccess;
import javassist.expr.MethodCall;

/**
 * An edit of one class's bytecode. Code is in Javassist's dialect of Java: {@code $0} is the
 * receiver, {@code $1} the first argument, {@code $_} the result, and {@code $proceed($$)} the
 * replaced call. Class names are relative to {@code io.rowshard}.
 */
public final class Rewrite {
  private interface Edit {
    void apply(CtClass target) throws NotFoundException, CannotCompileException;
  }

  private final String className;
  private final Edit edit;

  private Rewrite(String className, Edit edit) {
    this.className = "io.rowshard." + className;
    this.edit = edit;
  }

  public static Rewrite replaceBody(String className, String methodName, String code) {
    return new Rewrite(className, target -> target.getDeclaredMethod(methodName).setBody(code));
  }

  public static Rewrite prependCode(String className, String methodName, String code) {
    return new Rewrite(
        className, target -> target.getDeclaredMethod(methodName).insertBefore(code));
  }

  /** Replaces each call or field read of {@code memberName} in a method and in its lambdas. */
  public static Rewrite replaceUses(
      String className, String methodName, String memberName, String code) {
    return new Rewrite(
        className,
        target -> {
          UseReplacer replacer = new UseReplacer(memberName, code);
          for (CtBehavior method : target.getDeclaredBehaviors()) {
            String name = method.getName();
            if (name.equals(methodName) || name.startsWith("lambda$" + methodName + "$")) {
              method.instrument(replacer);
            }
          }
          if (!replacer.hasReplaced) {
            throw new NotFoundException(
                "%s.%s does not use %s".formatted(className, methodName, memberName));
          }
        });
  }

  String getClassName() {
    return className;
  }

  void applyTo(CtClass target) throws NotFoundException, CannotCompileException {
    edit.apply(target);
  }

  private static final class UseReplacer extends ExprEditor {
    private final String memberName;
    private final String code;
    boolean hasReplaced;

    UseReplacer(String memberName, String code) {
      this.memberName = memberName;
      this.code = "{" + code + "}";
    }

    @Override
    public void edit(MethodCall call) throws CannotCompileException {
      if (call.getMethodName().equals(memberName)) {
        call.replace(code);
        hasReplaced = true;
      }
    }

    @Override
    public void edit(FieldAccess access) throws CannotCompileException {
      if (access.isReader() && access.getFieldName().equals(memberName)) {
        access.replace(code);
        hasReplaced = true;
      }
    }
  }
}

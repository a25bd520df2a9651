package io.rowshard.testing.bytecode;

import java.util.HashSet;
import java.util.Set;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Makes a method report its entry, its backward jumps and its array copies to its thread. */
final class WorkInstrumenter extends MethodVisitor {
  private static final String METER = Type.getInternalName(MeteredThread.class);
  private static final String WEAK_REFERENCE = "java/lang/ref/WeakReference";
  private static final String OBJECT_CONSUMER = "(Ljava/lang/Object;)V";

  /** The last argument of each is the number of elements. */
  private static final Set<String> COPY_METHODS =
      Set.of("java/lang/System.arraycopy", "java/util/Arrays.copyOf");

  private final boolean isExcluded;
  private final Set<Label> earlierLabels = new HashSet<>();

  private WorkInstrumenter(MethodVisitor next, boolean isExcluded) {
    super(Opcodes.ASM9, next);
    this.isExcluded = isExcluded;
  }

  static byte[] instrumentClass(byte[] bytecode) {
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    ClassVisitor visitor =
        new ClassVisitor(Opcodes.ASM9, writer) {
          @Override
          public MethodVisitor visitMethod(
              int access, String name, String descriptor, String signature, String[] exceptions) {
            return new WorkInstrumenter(
                super.visitMethod(access, name, descriptor, signature, exceptions),
                isUnpredictable(access, name));
          }
        };
    new ClassReader(bytecode).accept(visitor, 0);
    return writer.toByteArray();
  }

  /**
   * Returns whether the JDK calls a method a different number of times in equal executions. Only
   * the first seed of a JVM initializes a class or lists an enum's constants, a hash table's
   * collisions can depend on identity hash codes, and a logger formats its arguments only in a
   * traced run.
   */
  private static boolean isUnpredictable(int access, String name) {
    return (access & Opcodes.ACC_STATIC) != 0
        ? name.equals("<clinit>") || name.equals("values")
        : name.equals("equals") || name.equals("hashCode") || name.equals("toString");
  }

  @Override
  public void visitCode() {
    super.visitCode();
    insertCall(isExcluded ? "enterExcludedMethod" : "countUnit", "()V");
  }

  @Override
  public void visitLabel(Label label) {
    earlierLabels.add(label);
    super.visitLabel(label);
  }

  @Override
  public void visitJumpInsn(int opcode, Label label) {
    if (earlierLabels.contains(label)) {
      insertCall("countUnit", "()V");
    }
    super.visitJumpInsn(opcode, label);
  }

  @Override
  public void visitMethodInsn(
      int opcode, String owner, String name, String descriptor, boolean isInterface) {
    if (COPY_METHODS.contains(owner + "." + name) && descriptor.contains("I)")) {
      super.visitInsn(Opcodes.DUP);
      insertCall("countCopy", "(I)V");
    } else if (owner.equals(WEAK_REFERENCE) && descriptor.equals(OBJECT_CONSUMER)) {
      super.visitInsn(Opcodes.DUP);
      insertCall("retainReferent", OBJECT_CONSUMER);
    }
    super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
  }

  @Override
  public void visitInsn(int opcode) {
    if (isExcluded && opcode >= Opcodes.IRETURN && opcode <= Opcodes.RETURN) {
      insertCall("exitExcludedMethod", "()V");
    }
    super.visitInsn(opcode);
  }

  private void insertCall(String name, String descriptor) {
    super.visitMethodInsn(Opcodes.INVOKESTATIC, METER, name, descriptor, false);
  }
}

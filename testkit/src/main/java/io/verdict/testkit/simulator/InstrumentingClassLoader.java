package io.verdict.testkit.simulator;

import java.io.IOException;
import java.io.InputStream;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Loads copies of classes that add their executed instructions to {@link InstructionCounter}. So
 * the simulator charges for what the code does, such as a loop over a batch or a scan of a backlog,
 * without knowing any message type. One loader serves one simulation at a time.
 */
public final class InstrumentingClassLoader extends ClassLoader {
  private static final String COUNTER = Type.getInternalName(InstructionCounter.class);

  /** A library's instructions are not counted, so a call stands for a typical hash map lookup. */
  private static final int LIBRARY_CALL_WEIGHT = 15;

  private static final int ALLOCATION_WEIGHT = 20;

  private final Predicate<String> isCopied;
  private final Predicate<String> isCounted;

  /**
   * Creates a loader. Both predicates receive binary class names.
   *
   * @param isCopied selects the classes that it defines itself, which must include this package
   * @param isCounted selects those among them that it instruments
   */
  public InstrumentingClassLoader(Predicate<String> isCopied, Predicate<String> isCounted) {
    super(InstrumentingClassLoader.class.getClassLoader());
    this.isCopied = isCopied;
    this.isCounted = isCounted;
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    if (!isCopied.test(name)) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    return loaded == null ? findClass(name) : loaded;
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    try (InputStream input = getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (input == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] bytes =
          isCounted.test(name) ? instrumentClass(input.readAllBytes()) : input.readAllBytes();
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException failure) {
      throw new ClassNotFoundException(name, failure);
    }
  }

  private static byte[] instrumentClass(byte[] bytes) {
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    ClassVisitor visitor =
        new ClassVisitor(Opcodes.ASM9, writer) {
          @Override
          public MethodVisitor visitMethod(
              int access,
              String name,
              String descriptor,
              @Nullable String signature,
              String @Nullable [] exceptions) {
            return new CountingVisitor(
                super.visitMethod(access, name, descriptor, signature, exceptions),
                name.equals("<clinit>"));
          }
        };
    new ClassReader(bytes).accept(visitor, 0);
    return writer.toByteArray();
  }

  /** Adds each block's weight before its last instruction. Local variable accesses weigh 0. */
  private static final class CountingVisitor extends MethodVisitor {
    private final boolean isClassInitializer;
    private long blockWeight;

    CountingVisitor(MethodVisitor output, boolean isClassInitializer) {
      super(Opcodes.ASM9, output);
      this.isClassInitializer = isClassInitializer;
    }

    @Override
    public void visitCode() {
      super.visitCode();
      if (isClassInitializer) {
        super.visitMethodInsn(Opcodes.INVOKESTATIC, COUNTER, "saveCount", "()V", false);
      }
    }

    @Override
    public void visitInsn(int opcode) {
      if ((opcode >= Opcodes.IRETURN && opcode <= Opcodes.RETURN) || opcode == Opcodes.ATHROW) {
        endBlock();
      } else {
        blockWeight++;
      }
      if (isClassInitializer && opcode == Opcodes.RETURN) {
        super.visitMethodInsn(Opcodes.INVOKESTATIC, COUNTER, "restoreCount", "()V", false);
      }
      super.visitInsn(opcode);
    }

    @Override
    public void visitIntInsn(int opcode, int operand) {
      blockWeight += opcode == Opcodes.NEWARRAY ? ALLOCATION_WEIGHT : 0;
      super.visitIntInsn(opcode, operand);
    }

    @Override
    public void visitTypeInsn(int opcode, String type) {
      blockWeight += opcode == Opcodes.NEW || opcode == Opcodes.ANEWARRAY ? ALLOCATION_WEIGHT : 1;
      super.visitTypeInsn(opcode, type);
    }

    @Override
    public void visitFieldInsn(int opcode, String owner, String name, String descriptor) {
      blockWeight++;
      super.visitFieldInsn(opcode, owner, name, descriptor);
    }

    @Override
    public void visitMethodInsn(
        int opcode, String owner, String name, String descriptor, boolean isInterface) {
      blockWeight += owner.startsWith("io/verdict/") ? 1 : LIBRARY_CALL_WEIGHT;
      super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
    }

    @Override
    public void visitInvokeDynamicInsn(
        String name, String descriptor, Handle bootstrapMethod, Object... arguments) {
      blockWeight += ALLOCATION_WEIGHT;
      super.visitInvokeDynamicInsn(name, descriptor, bootstrapMethod, arguments);
    }

    @Override
    public void visitJumpInsn(int opcode, Label target) {
      endBlock();
      super.visitJumpInsn(opcode, target);
    }

    @Override
    public void visitTableSwitchInsn(int min, int max, Label defaultTarget, Label... targets) {
      endBlock();
      super.visitTableSwitchInsn(min, max, defaultTarget, targets);
    }

    @Override
    public void visitLookupSwitchInsn(Label defaultTarget, int[] keys, Label[] targets) {
      endBlock();
      super.visitLookupSwitchInsn(defaultTarget, keys, targets);
    }

    private void endBlock() {
      super.visitFieldInsn(Opcodes.GETSTATIC, COUNTER, "count", "J");
      super.visitLdcInsn(blockWeight + 1);
      super.visitInsn(Opcodes.LADD);
      super.visitFieldInsn(Opcodes.PUTSTATIC, COUNTER, "count", "J");
      blockWeight = 0;
    }
  }
}

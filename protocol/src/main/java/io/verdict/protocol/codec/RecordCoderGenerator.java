package io.verdict.protocol.codec;

import static java.lang.invoke.MethodType.methodType;
import static org.objectweb.asm.Type.getInternalName;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup.ClassOption;
import java.lang.invoke.MethodType;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/**
 * Generates the code that one would write by hand for a record:
 *
 * <pre>{@code
 * writer.writeLong(value.term()); formats[1].write(writer, value.entries());
 * return new Append(reader.readLong(), (List) formats[1].read(reader));
 * }</pre>
 *
 * <p>The code of a nested public record is part of its parent's, which saves a virtual call and the
 * cache misses of its format.
 *
 * <p>Composed method handles are as fast once they are compiled, but delay the first message of
 * each type by milliseconds, and a failover uses many such types. See
 * journal/decisions/wire-codec.md.
 */
final class RecordCoderGenerator {
  private static final MethodType CONSTRUCTOR_TYPE = methodType(void.class, Format[].class);
  private static final MethodType WRITE_TYPE =
      methodType(void.class, ByteWriter.class, Object.class);
  private static final MethodType READ_TYPE = methodType(Object.class, ByteReader.class);

  /** It also ends the inlining of a record that contains its own type. */
  private static final int MAX_INLINED_DEPTH = 3;

  /** The local variable of the written record. Those of its inlined records follow. */
  private static final int VALUE_SLOT = 2;

  private final Class<?> recordType;
  private final RecordFormat rootFormat;

  /** Those that the generated code calls. */
  private final List<Format> formats = new ArrayList<>();

  private final ClassWriter classWriter = new ClassWriter(ClassWriter.COMPUTE_MAXS);

  private RecordCoderGenerator(RecordFormat format) {
    recordType = format.type;
    rootFormat = format;
  }

  static RecordCoder generateCoder(RecordFormat format) {
    Class<?> recordType = format.type;
    RecordCoderGenerator generator = new RecordCoderGenerator(format);
    byte[] classFile = generator.generateClassFile();
    try {
      // A nestmate may call the constructor of a private record.
      return MethodHandles.privateLookupIn(recordType, MethodHandles.lookup())
          .defineHiddenClass(classFile, true, ClassOption.NESTMATE)
          .lookupClass()
          .asSubclass(RecordCoder.class)
          .getConstructor(Format[].class)
          .newInstance((Object) generator.formats.toArray(Format[]::new));
    } catch (ReflectiveOperationException cause) {
      throw new LinkageError("Cannot define the coder of " + recordType.getName(), cause);
    }
  }

  private byte[] generateClassFile() {
    classWriter.visit(
        Opcodes.V17,
        Opcodes.ACC_PUBLIC | Opcodes.ACC_FINAL,
        getInternalName(recordType) + "$Coder",
        null,
        getInternalName(RecordCoder.class),
        null);
    generateConstructor();
    generateWriteMethod();
    generateReadMethod();
    return classWriter.toByteArray();
  }

  private void generateConstructor() {
    MethodVisitor code = startMethod("<init>", CONSTRUCTOR_TYPE);
    code.visitVarInsn(Opcodes.ALOAD, 0);
    code.visitVarInsn(Opcodes.ALOAD, 1);
    emitCall(code, RecordCoder.class, "<init>", CONSTRUCTOR_TYPE);
    endMethod(code, Opcodes.RETURN);
  }

  private void generateWriteMethod() {
    MethodVisitor code = startMethod("writeComponents", WRITE_TYPE);
    emitWrites(code, rootFormat, 0);
    endMethod(code, Opcodes.RETURN);
  }

  private void emitWrites(MethodVisitor code, RecordFormat format, int depth) {
    for (RecordFormat.Component component : format.components) {
      Class<?> type = component.declaration().getType();
      if (component.format() instanceof ScalarFormat scalar && scalar.type == type) {
        code.visitVarInsn(Opcodes.ALOAD, 1);
        emitComponent(code, component.declaration(), depth);
        emitCall(
            code, ByteWriter.class, "write" + scalar.methodSuffix, methodType(void.class, type));
      } else if (component.format() instanceof RecordFormat nested && canInline(nested, depth)) {
        emitComponent(code, component.declaration(), depth);
        code.visitVarInsn(Opcodes.ASTORE, VALUE_SLOT + depth + 1);
        emitWrites(code, nested, depth + 1);
        emitStreamCall(code, ByteWriter.class, "exitRecord");
      } else {
        emitFormat(code, component.format());
        code.visitVarInsn(Opcodes.ALOAD, 1);
        emitComponent(code, component.declaration(), depth);
        if (type.isPrimitive()) {
          emitBoxing(code, type);
        }
        emitCall(code, Format.class, "write", WRITE_TYPE);
      }
    }
  }

  private void generateReadMethod() {
    MethodVisitor code = startMethod("readComponents", READ_TYPE);
    emitReads(code, rootFormat, 0);
    endMethod(code, Opcodes.ARETURN);
  }

  private void emitReads(MethodVisitor code, RecordFormat format, int depth) {
    code.visitTypeInsn(Opcodes.NEW, getInternalName(format.type));
    code.visitInsn(Opcodes.DUP);
    List<Class<?>> types = new ArrayList<>();
    for (RecordFormat.Component component : format.components) {
      Class<?> type = component.declaration().getType();
      types.add(type);
      if (component.format() instanceof ScalarFormat scalar && scalar.type == type) {
        code.visitVarInsn(Opcodes.ALOAD, 1);
        emitCall(code, ByteReader.class, "read" + scalar.methodSuffix, methodType(type));
      } else if (component.format() instanceof RecordFormat nested && canInline(nested, depth)) {
        emitStreamCall(code, ByteReader.class, "enterRecord");
        emitReads(code, nested, depth + 1);
        emitStreamCall(code, ByteReader.class, "exitRecord");
      } else {
        emitFormat(code, component.format());
        code.visitVarInsn(Opcodes.ALOAD, 1);
        emitCall(code, Format.class, "read", READ_TYPE);
        Class<?> boxedType = getBoxedType(type);
        code.visitTypeInsn(Opcodes.CHECKCAST, getInternalName(boxedType));
        if (type.isPrimitive()) {
          emitCall(code, boxedType, type.getName() + "Value", methodType(type));
        }
      }
    }
    emitCall(code, format.type, "<init>", methodType(void.class, types));
  }

  /** The generated class must have access to the nested record and the types of its components. */
  private static boolean canInline(RecordFormat nested, int depth) {
    return depth < MAX_INLINED_DEPTH
        && !nested.isEmpty()
        && Modifier.isPublic(nested.type.getModifiers())
        && nested.components.stream()
            .allMatch(each -> Modifier.isPublic(each.declaration().getType().getModifiers()));
  }

  private static void emitStreamCall(MethodVisitor code, Class<?> streamType, String name) {
    code.visitVarInsn(Opcodes.ALOAD, 1);
    emitCall(code, streamType, name, methodType(void.class));
  }

  private static void emitComponent(MethodVisitor code, RecordComponent component, int depth) {
    Class<?> owner = component.getDeclaringRecord();
    code.visitVarInsn(Opcodes.ALOAD, VALUE_SLOT + depth);
    code.visitTypeInsn(Opcodes.CHECKCAST, getInternalName(owner));
    emitCall(code, owner, component.getName(), methodType(component.getType()));
  }

  private static void emitBoxing(MethodVisitor code, Class<?> primitiveType) {
    Class<?> boxedType = getBoxedType(primitiveType);
    code.visitMethodInsn(
        Opcodes.INVOKESTATIC,
        getInternalName(boxedType),
        "valueOf",
        methodType(boxedType, primitiveType).descriptorString(),
        /* isInterface= */ false);
  }

  private static Class<?> getBoxedType(Class<?> type) {
    return methodType(type).wrap().returnType();
  }

  private void emitFormat(MethodVisitor code, Format format) {
    formats.add(format);
    code.visitVarInsn(Opcodes.ALOAD, 0);
    code.visitFieldInsn(
        Opcodes.GETFIELD,
        getInternalName(RecordCoder.class),
        "formats",
        Format[].class.descriptorString());
    code.visitIntInsn(Opcodes.SIPUSH, formats.size() - 1);
    code.visitInsn(Opcodes.AALOAD);
  }

  private static void emitCall(MethodVisitor code, Class<?> owner, String name, MethodType type) {
    int opcode = owner.isInterface() ? Opcodes.INVOKEINTERFACE : Opcodes.INVOKEVIRTUAL;
    code.visitMethodInsn(
        name.equals("<init>") ? Opcodes.INVOKESPECIAL : opcode,
        getInternalName(owner),
        name,
        type.descriptorString(),
        owner.isInterface());
  }

  private MethodVisitor startMethod(String name, MethodType type) {
    MethodVisitor code =
        classWriter.visitMethod(Opcodes.ACC_PUBLIC, name, type.descriptorString(), null, null);
    code.visitCode();
    return code;
  }

  private static void endMethod(MethodVisitor code, int returnOpcode) {
    code.visitInsn(returnOpcode);
    code.visitMaxs(0, 0);
    code.visitEnd();
  }
}

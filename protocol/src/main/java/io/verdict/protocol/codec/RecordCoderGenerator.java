package io.verdict.protocol.codec;

import static java.lang.invoke.MethodType.methodType;
import static org.objectweb.asm.Type.getInternalName;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup.ClassOption;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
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
 * <p>Composed method handles are as fast once they are compiled, but delay the first message of
 * each type by milliseconds, and a failover uses many such types. See
 * journal/decisions/wire-codec.md.
 */
final class RecordCoderGenerator {
  private static final MethodType CONSTRUCTOR_TYPE = methodType(void.class, Format[].class);
  private static final MethodType WRITE_TYPE =
      methodType(void.class, ByteWriter.class, Object.class);
  private static final MethodType READ_TYPE = methodType(Object.class, ByteReader.class);

  private final Class<?> recordType;
  private final RecordComponent[] components;
  private final Format[] formats;
  private final ClassWriter classWriter = new ClassWriter(ClassWriter.COMPUTE_MAXS);

  private RecordCoderGenerator(Class<?> recordType, Format[] formats) {
    this.recordType = recordType;
    this.components = recordType.getRecordComponents();
    this.formats = formats;
  }

  static RecordCoder generateCoder(Class<?> recordType, Format[] formats) {
    byte[] classFile = new RecordCoderGenerator(recordType, formats).generateClassFile();
    try {
      // A nestmate may call the constructor of a private record.
      return MethodHandles.privateLookupIn(recordType, MethodHandles.lookup())
          .defineHiddenClass(classFile, true, ClassOption.NESTMATE)
          .lookupClass()
          .asSubclass(RecordCoder.class)
          .getConstructor(Format[].class)
          .newInstance((Object) formats);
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
    for (int index = 0; index < components.length; index++) {
      Class<?> type = components[index].getType();
      if (formats[index] instanceof ScalarFormat scalar && scalar.type == type) {
        emitWriterAndComponent(code, components[index]);
        emitCall(
            code, ByteWriter.class, "write" + scalar.methodSuffix, methodType(void.class, type));
      } else {
        emitFormat(code, index);
        emitWriterAndComponent(code, components[index]);
        if (type.isPrimitive()) {
          emitBoxing(code, type);
        }
        emitCall(code, Format.class, "write", WRITE_TYPE);
      }
    }
    endMethod(code, Opcodes.RETURN);
  }

  private void generateReadMethod() {
    MethodVisitor code = startMethod("readComponents", READ_TYPE);
    code.visitTypeInsn(Opcodes.NEW, getInternalName(recordType));
    code.visitInsn(Opcodes.DUP);
    Class<?>[] types = new Class<?>[components.length];
    for (int index = 0; index < components.length; index++) {
      Class<?> type = components[index].getType();
      types[index] = type;
      if (formats[index] instanceof ScalarFormat scalar && scalar.type == type) {
        code.visitVarInsn(Opcodes.ALOAD, 1);
        emitCall(code, ByteReader.class, "read" + scalar.methodSuffix, methodType(type));
      } else {
        emitFormat(code, index);
        code.visitVarInsn(Opcodes.ALOAD, 1);
        emitCall(code, Format.class, "read", READ_TYPE);
        Class<?> boxedType = getBoxedType(type);
        code.visitTypeInsn(Opcodes.CHECKCAST, getInternalName(boxedType));
        if (type.isPrimitive()) {
          emitCall(code, boxedType, type.getName() + "Value", methodType(type));
        }
      }
    }
    emitCall(code, recordType, "<init>", methodType(void.class, types));
    endMethod(code, Opcodes.ARETURN);
  }

  private void emitWriterAndComponent(MethodVisitor code, RecordComponent component) {
    code.visitVarInsn(Opcodes.ALOAD, 1);
    code.visitVarInsn(Opcodes.ALOAD, 2);
    code.visitTypeInsn(Opcodes.CHECKCAST, getInternalName(recordType));
    emitCall(code, recordType, component.getName(), methodType(component.getType()));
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

  private static void emitFormat(MethodVisitor code, int index) {
    code.visitVarInsn(Opcodes.ALOAD, 0);
    code.visitFieldInsn(
        Opcodes.GETFIELD,
        getInternalName(RecordCoder.class),
        "formats",
        Format[].class.descriptorString());
    code.visitIntInsn(Opcodes.SIPUSH, index);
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

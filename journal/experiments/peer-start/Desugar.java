import static java.lang.classfile.ClassFile.ACC_FINAL;
import static java.lang.classfile.ClassFile.ACC_PRIVATE;
import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.classfile.ClassFile.ACC_STATIC;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.MTD_void;

import module java.base;

/**
 * Rewrites a folder of classes so that each lambda is a class on disk. Only for measuring: it makes
 * private methods public, and does not widen a primitive that it boxes or unboxes.
 */
public class Desugar {
  private static Path root;
  private static int count;

  public static void main(String[] args) throws IOException {
    root = Path.of(args[0]);
    for (Path file : Files.walk(root).filter(p -> p.toString().endsWith(".class")).toList()) {
      ClassModel model = ClassFile.of().parse(file);
      String owner = model.thisClass().asInternalName();
      CodeTransform calls =
          (code, element) -> {
            if (element instanceof InvokeDynamicInstruction site
                && site.bootstrapMethod().methodName().equals("metafactory")) {
              code.invokestatic(write(owner + "$$L" + count++, site), "make", site.typeSymbol());
            } else {
              code.with(element);
            }
          };
      MethodTransform open =
          (method, element) -> {
            if (element instanceof AccessFlags flags && flags.has(AccessFlag.PRIVATE)) {
              method.withFlags(flags.flagsMask() & ~ACC_PRIVATE | ACC_PUBLIC);
            } else {
              method.with(element);
            }
          };
      ClassTransform both =
          ClassTransform.transformingMethods(open.andThen(MethodTransform.transformingCode(calls)));
      Files.write(file, ClassFile.of().transformClass(model, both));
    }
    System.out.println(count + " lambdas");
  }

  private static ClassDesc write(String name, InvokeDynamicInstruction site) {
    ClassDesc self = ClassDesc.ofInternalName(name);
    List<ClassDesc> held = site.typeSymbol().parameterList();
    byte[] bytes = ClassFile.of().build(self, type -> {
      type.withInterfaceSymbols(site.typeSymbol().returnType()).withFlags(ACC_FINAL);
      for (int i = 0; i < held.size(); i++) {
        type.withField("f" + i, held.get(i), 0);
      }
      type.withMethodBody("<init>", MTD_void, 0,
          code -> code.aload(0).invokespecial(CD_Object, "<init>", MTD_void).return_());
      type.withMethodBody("make", site.typeSymbol(), ACC_STATIC, code -> {
        code.new_(self).dup().invokespecial(self, "<init>", MTD_void);
        for (int i = 0; i < held.size(); i++) {
          code.dup().loadLocal(TypeKind.from(held.get(i)), code.parameterSlot(i));
          code.putfield(self, "f" + i, held.get(i));
        }
        code.areturn();
      });
      var erased = (MethodTypeDesc) site.bootstrapArgs().get(0);
      type.withMethodBody(
          site.name().stringValue(), erased, ACC_PUBLIC, code -> forward(code, self, site));
    });
    try {
      Files.write(root.resolve(name + ".class"), bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return self;
  }

  private static void forward(CodeBuilder code, ClassDesc self, InvokeDynamicInstruction site) {
    List<ClassDesc> held = site.typeSymbol().parameterList();
    var erased = (MethodTypeDesc) site.bootstrapArgs().get(0);
    var body = (DirectMethodHandleDesc) site.bootstrapArgs().get(1);
    MethodTypeDesc wanted = body.invocationType();
    Opcode call = switch (body.kind()) {
      case STATIC, INTERFACE_STATIC -> Opcode.INVOKESTATIC;
      case CONSTRUCTOR -> Opcode.INVOKESPECIAL;
      default -> body.isOwnerInterface() ? Opcode.INVOKEINTERFACE : Opcode.INVOKEVIRTUAL;
    };
    if (call == Opcode.INVOKESPECIAL) {
      code.new_(body.owner()).dup();
    }
    for (int i = 0; i < held.size(); i++) {
      code.aload(0).getfield(self, "f" + i, held.get(i));
    }
    for (int i = 0; i < erased.parameterCount(); i++) {
      code.loadLocal(TypeKind.from(erased.parameterType(i)), code.parameterSlot(i));
      convert(code, erased.parameterType(i), wanted.parameterType(held.size() + i));
    }
    var descriptor = MethodTypeDesc.ofDescriptor(body.lookupDescriptor());
    code.invoke(call, body.owner(), body.methodName(), descriptor, body.isOwnerInterface());
    if (!erased.returnType().equals(CD_void)) {
      convert(code, wanted.returnType(), erased.returnType());
    }
    code.return_(TypeKind.from(erased.returnType()));
  }

  private static void convert(CodeBuilder code, ClassDesc from, ClassDesc to) {
    if (from.equals(to)) {
      return;
    }
    if (from.isPrimitive() && to.isPrimitive()) {
      code.conversion(TypeKind.from(from), TypeKind.from(to));
    } else if (from.isPrimitive()) {
      code.invokestatic(box(from), "valueOf", MethodTypeDesc.of(box(from), from));
    } else if (to.isPrimitive()) {
      code.checkcast(box(to));
      code.invokevirtual(box(to), to.displayName() + "Value", MethodTypeDesc.of(to));
    } else {
      code.checkcast(to);
    }
  }

  private static ClassDesc box(ClassDesc primitive) {
    Class<?> type = Class.forPrimitiveName(primitive.displayName());
    return ClassDesc.of(MethodType.methodType(type).wrap().returnType().getName());
  }
}

package dev.varve.sim;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * Replaces calls in a class as it is loaded.
 *
 * @param methods chooses, by name, the methods in which to look
 * @param callee the method whose calls are replaced, as {@code Class.method}
 * @param replacement finds the receiver and arguments on the stack, and leaves the result there
 */
record Patch(
    String className,
    Predicate<String> methods,
    String callee,
    BiConsumer<CodeBuilder, InvokeInstruction> replacement) {
  Patch(String className, String callee, BiConsumer<CodeBuilder, InvokeInstruction> replacement) {
    this(className, _ -> true, callee, replacement);
  }

  byte[] apply(byte[] original, ClassFile files) {
    AtomicBoolean found = new AtomicBoolean();
    byte[] patched =
        files.transformClass(
            files.parse(original),
            ClassTransform.transformingMethodBodies(
                method -> methods.test(method.methodName().stringValue()),
                (code, element) -> {
                  if (element instanceof InvokeInstruction call
                      && (call.owner().asInternalName() + "." + call.name().stringValue())
                          .endsWith("/" + callee)) {
                    found.set(true);
                    replacement.accept(code, call);
                  } else {
                    code.with(element);
                  }
                }));
    if (!found.get()) {
      throw new IllegalStateException(className + " no longer calls " + callee);
    }
    return patched;
  }
}

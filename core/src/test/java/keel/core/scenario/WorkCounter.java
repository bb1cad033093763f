package keel.core.scenario;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.management.ManagementFactory;
import java.util.function.IntFunction;

/**
 * Measures work without a clock. It loads the classes of {@code core} a second time, with a counter
 * at the start of each method, so a loop that allocates nothing is measured too.
 */
public final class WorkCounter extends ClassLoader {
  /** The calls of methods of {@code core}, and the allocated bytes, which cover the JDK's work. */
  record Work(long callCount, long allocatedBytes) {}

  private static final WorkCounter LOADER = new WorkCounter();

  private static final CodeTransform COUNTING =
      new CodeTransform() {
        @Override
        public void atStart(CodeBuilder code) {
          code.invokestatic(
              ClassDesc.of(WorkCounter.class.getName()), "countCall", ConstantDescs.MTD_void);
        }

        @Override
        public void accept(CodeBuilder code, CodeElement element) {
          code.with(element);
        }
      };

  /** Only the thread in {@link #measureWork} runs the counting classes. */
  private static long callCount;

  private WorkCounter() {
    super(WorkCounter.class.getClassLoader());
  }

  public static void countCall() {
    callCount++;
  }

  /**
   * Measures the action that the enum constant {@code scenario} returns for {@code size}, without
   * its set-up.
   */
  @SuppressWarnings("unchecked")
  static synchronized <E extends Enum<E> & IntFunction<Runnable>> Work measureWork(
      E scenario, int size) throws ClassNotFoundException {
    Object[] constants =
        LOADER.loadClass(scenario.getDeclaringClass().getName()).getEnumConstants();
    Runnable action = ((IntFunction<Runnable>) constants[scenario.ordinal()]).apply(size);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startCount = callCount;
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    action.run();
    return new Work(callCount - startCount, threads.getCurrentThreadAllocatedBytes() - startBytes);
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    if (!name.startsWith("keel.core.") || name.equals(WorkCounter.class.getName())) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    return loaded != null ? loaded : defineCountingClass(name);
  }

  private Class<?> defineCountingClass(String name) throws ClassNotFoundException {
    try (InputStream input = getParent().getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (input == null) {
        throw new ClassNotFoundException(name);
      }
      ClassFile format =
          ClassFile.of(
              ClassFile.ClassHierarchyResolverOption.of(
                  ClassHierarchyResolver.ofClassLoading(getParent())));
      byte[] bytes =
          format.transformClass(
              format.parse(input.readAllBytes()),
              ClassTransform.transformingMethodBodies(COUNTING));
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

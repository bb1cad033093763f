package keel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import keel.core.Edit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Shows that the simulator can fail. Each test loads a copy of the product in which the calls of
 * one method from one class are patched, and expects an early seed to name the broken promise.
 */
public class PlantedBugTest {
  private static final int MAX_SEED_COUNT = 200;
  private static final int TIMEOUT_SECONDS = 10;

  /** The mirror alone keeps the saved edits, but its repair of the log is reported. */
  @ParameterizedTest
  @CsvSource({"storage, LogFile", "P1, (LogFile|MirrorFile)"})
  void missingFsyncIsCaught(String promise, String classPattern) throws Exception {
    assertCaught(
        promise,
        "keel.storage.log." + classPattern,
        "sync",
        (code, call) -> {
          if (call.owner().asInternalName().endsWith("DiskFile")) {
            code.pop();
          } else {
            code.with(call);
          }
        });
  }

  @Test
  void missingCausalOrderIsCaught() throws Exception {
    assertCaught(
        "P3",
        "keel.storage.archive.HistoryReader",
        "readBlock",
        (code, call) ->
            code.with(call)
                .invokestatic(
                    ClassDesc.of(PlantedBugTest.class.getName()),
                    "sortBySite",
                    MethodTypeDesc.of(ConstantDescs.CD_List, ConstantDescs.CD_List)));
  }

  @Test
  void droppedRelayIsCaught() throws Exception {
    assertCaught("P2", "keel.replication.stream.Streams", "enqueueEdits", (code, _) -> code.pop2());
  }

  @Test
  void ignoredCancellationIsCaught() throws Exception {
    assertCaught(
        "P2",
        "keel.core.ot.CompositionIntegrator",
        "addCancelledRemovals",
        (code, _) -> code.pop2().pop());
  }

  @Test
  void missingCycleCheckIsCaught() throws Exception {
    assertCaught(
        "endless loop",
        "keel.core.tree.CycleResolver",
        "findCycle",
        (code, _) -> code.pop2().pop().aconst_null());
  }

  /** Ends a walk around a cycle once the simulator has given up on it. */
  public static void checkInterrupt() throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
  }

  /** Keeps the order of each site, and loses the order between sites. */
  public static List<Edit> sortBySite(List<Edit> edits) {
    return edits.stream().sorted(Comparator.comparingLong(Edit::site)).toList();
  }

  private static void assertCaught(
      String promise,
      String caller,
      String callee,
      BiConsumer<CodeBuilder, InvokeInstruction> patch)
      throws ReflectiveOperationException {
    PatchingLoader loader = new PatchingLoader(caller, callee, patch);
    Class<?> rangeClass = loader.loadClass(SeedRange.class.getName());
    List<String> failures = new ArrayList<>();
    for (long seed = 0; seed < MAX_SEED_COUNT; seed++) {
      Object range = rangeClass.getConstructors()[0].newInstance(seed, 1, 0);
      Object summary =
          rangeClass.getMethod("run", int.class, int.class).invoke(range, 1, TIMEOUT_SECONDS);
      assertThat(loader.patchCount).as("calls of %s in %s", callee, caller).isPositive();
      failures.add(summary.getClass().getMethod("failures").invoke(summary).toString());
      if (failures.getLast().contains("# " + promise)) {
        System.out.println(callee + " in " + caller + ": seed " + failures.getLast());
        return;
      }
    }
    throw new AssertionError("no seed broke " + promise + "; the failures were " + failures);
  }

  private static final class PatchingLoader extends ClassLoader {
    private final String caller;
    private final CodeTransform transform;
    int patchCount;

    PatchingLoader(String caller, String callee, BiConsumer<CodeBuilder, InvokeInstruction> patch) {
      super(PlantedBugTest.class.getClassLoader());
      this.caller = caller;
      this.transform =
          (code, element) -> {
            if (element instanceof InvokeInstruction call && call.name().equalsString(callee)) {
              patchCount++;
              patch.accept(code, call);
            } else {
              code.with(element);
            }
          };
    }

    private static void addInterruptCheck(CodeBuilder code, CodeElement element) {
      if (element instanceof InvokeInstruction) {
        code.invokestatic(
            ClassDesc.of(PlantedBugTest.class.getName()), "checkInterrupt", ConstantDescs.MTD_void);
      }
      code.with(element);
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
      if (!name.startsWith("keel.")) {
        return super.loadClass(name, resolve);
      }
      Class<?> loaded = findLoadedClass(name);
      if (loaded != null) {
        return loaded;
      }
      try (InputStream input = getParent().getResourceAsStream(name.replace('.', '/') + ".class")) {
        byte[] bytes = input.readAllBytes();
        if (name.matches(caller) || name.endsWith(".NodeSource")) {
          ClassFile files = ClassFile.of();
          bytes =
              files.transformClass(
                  files.parse(bytes),
                  ClassTransform.transformingMethodBodies(
                      name.matches(caller) ? transform : PatchingLoader::addInterruptCheck));
        }
        return defineClass(name, bytes, 0, bytes.length);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}

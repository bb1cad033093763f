package keel.testkit;

import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.type;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.AccessTarget;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Checks the bytecode against the rules that let a simulator run the real code from one seed. */
class ArchitectureTest {
  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages(
              "keel.core",
              "keel.storage",
              "keel.replication",
              "keel.formats",
              "keel.peer",
              "keel.cli");

  private static final DescribedPredicate<AccessTarget> CLOCK_OR_UNSEEDED_RANDOMNESS =
      matchMembers(
          "java.lang.System.(currentTimeMillis|nanoTime)\\(.*",
          "java.time.\\w+.(now|system\\w*)\\(.*",
          "java.util.(Date|Random|SplittableRandom).<init>\\(\\)",
          "java.util.Collections.shuffle\\(java.util.List\\)",
          "java.util.UUID.randomUUID\\(\\)",
          "java.lang.Math.random\\(\\)",
          "java.util.concurrent.ThreadLocalRandom\\..*",
          "java.security.SecureRandom\\..*");

  private static final DescribedPredicate<AccessTarget> THREAD_CREATION_OR_SLEEP =
      matchMembers(
          "java.lang.Thread.(<init>|of\\w+|start\\w*|sleep)\\(.*",
          "java.util.concurrent.(Executors|ForkJoinPool|\\w*ThreadPoolExecutor)\\..*",
          "java.util.Timer\\..*",
          ".*\\.parallel\\w*\\(.*");

  @Test
  void modulesDependInOneDirection() {
    layeredArchitecture()
        .consideringOnlyDependenciesInLayers()
        .layer("core")
        .definedBy("keel.core..")
        .layer("storage")
        .definedBy("keel.storage..")
        .layer("replication")
        .definedBy("keel.replication..")
        .layer("formats")
        .definedBy("keel.formats..")
        .layer("peer")
        .definedBy("keel.peer..")
        .layer("cli")
        .definedBy("keel.cli..")
        .whereLayer("core")
        .mayNotAccessAnyLayer()
        .whereLayer("storage")
        .mayOnlyAccessLayers("core")
        .whereLayer("replication")
        .mayOnlyAccessLayers("core")
        .whereLayer("formats")
        .mayOnlyAccessLayers("core")
        .whereLayer("cli")
        .mayNotBeAccessedByAnyLayer()
        .check(PRODUCT);
  }

  @Test
  void packagesFormNoCycle() {
    slices().matching("keel.(**)").should().beFreeOfCycles().check(PRODUCT);
  }

  @Test
  void corePackagesDependInOneDirection() {
    assertPackageOrder(
        "keel.core",
        "",
        "search",
        "replace",
        "state",
        "composition",
        "text",
        "legacy",
        "codec",
        "table",
        "tree",
        "paragraph",
        "conflict",
        "event",
        "ot",
        "history",
        "view",
        "table.command",
        "edit.context",
        "edit.tree",
        "edit.text",
        "edit",
        "revert",
        "document");
  }

  @Test
  void apiPackagesDependInOneDirection() {
    assertPackageOrder(
        "keel.peer.api",
        "metrics",
        "events",
        "context",
        "presentation",
        "admin",
        "people",
        "edit",
        "page",
        "read",
        "recovery",
        "editor",
        "release",
        "review",
        "control",
        "");
  }

  @Test
  void storagePackagesDependInOneDirection() {
    assertPackageOrder(
        "keel.storage",
        "disk",
        "",
        "file",
        "blob",
        "task",
        "segment",
        "table",
        "checkpoint",
        "log",
        "composition",
        "past",
        "archive",
        "transfer",
        "recovery",
        "repair",
        "migration",
        "replica",
        "directory");
  }

  @Test
  void replicationPackagesDependInOneDirection() {
    assertPackageOrder(
        "keel.replication",
        "",
        "version",
        "member",
        "wire",
        "overlay",
        "stream",
        "transfer",
        "catchup",
        "poll",
        "blob",
        "holding",
        "engine");
  }

  @Test
  void coreAndReplicationUseNoFileOrSocket() {
    noClasses()
        .that()
        .resideInAnyPackage("keel.core..", "keel.replication..")
        .should()
        .accessTargetWhere(
            target(
                matchMembers(
                    "java.io.(File\\w*|RandomAccessFile)\\..*",
                    "java.nio.(file|channels)\\..*",
                    "java.net.(\\w*Socket|InetAddress|URL|http)\\..*",
                    "io.netty\\..*")))
        .check(PRODUCT);
  }

  @Test
  void coreAndReplicationReceiveTimeAndRandomnessAsArguments() {
    noClasses()
        .that()
        .resideInAnyPackage("keel.core..", "keel.replication..")
        .should()
        .accessTargetWhere(target(CLOCK_OR_UNSEEDED_RANDOMNESS))
        .check(PRODUCT);
  }

  @Test
  void coreStorageAndReplicationStartNoThread() {
    noClasses()
        .that()
        .resideInAnyPackage("keel.core..", "keel.storage..", "keel.replication..")
        .should()
        .accessTargetWhere(target(THREAD_CREATION_OR_SLEEP))
        .check(PRODUCT);
  }

  @Test
  void coreUsesNoConcurrencyApi() {
    noClasses()
        .that()
        .resideInAPackage("keel.core..")
        .should()
        .dependOnClassesThat(resideInAnyPackage("java.util.concurrent..").or(type(Thread.class)))
        .check(PRODUCT);
  }

  /**
   * Asserts that every class under {@code root} is in one of {@code subpackages}, and that no
   * subpackage depends on a later one. The empty name stands for {@code root} itself.
   */
  private static void assertPackageOrder(String root, String... subpackages) {
    String[] packages =
        Arrays.stream(subpackages)
            .map(name -> name.isEmpty() ? root : root + "." + name)
            .toArray(String[]::new);
    classes()
        .that()
        .resideInAPackage(root + "..")
        .should()
        .resideInAnyPackage(packages)
        .check(PRODUCT);
    for (int index = 0; index < packages.length - 1; index++) {
      noClasses()
          .that()
          .resideInAPackage(packages[index])
          .should()
          .dependOnClassesThat(
              resideInAnyPackage(Arrays.copyOfRange(packages, index + 1, packages.length)))
          .check(PRODUCT);
    }
  }

  /** Matches a field or method whose full name, with parameter types, matches any pattern. */
  private static DescribedPredicate<AccessTarget> matchMembers(String... patterns) {
    Pattern pattern = Pattern.compile(String.join("|", patterns));
    return DescribedPredicate.describe(
        "matches " + pattern, member -> pattern.matcher(member.getFullName()).matches());
  }
}

package dev.custody.lab;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Enforces the direction of dependencies, and that a simulator can replay the protocol and storage logic. */
class ArchitectureTest {
    private static final String ROOT_PACKAGE = "dev.custody.";
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("dev.custody");

    /** A package, with its subpackages, may depend only on those after it. */
    static final List<String> LAYERS = List.of(
            "lab",
            "cli",
            "node",
            "api",
            "control",
            "nbd",
            "gateway",
            "servers",
            "group",
            "mirror",
            "witness",
            "custody",
            "replication",
            "storage",
            "transport",
            "runtime",
            "security",
            "config",
            "model");

    /** These get their thread, time, randomness, network and files through injected interfaces. */
    private static final String[] PURE_PACKAGES = {
        "dev.custody.gateway..",
        "dev.custody.servers",
        "dev.custody.group..",
        "dev.custody.mirror..",
        "dev.custody.witness",
        "dev.custody.custody..",
        "dev.custody.replication..",
        "dev.custody.storage..",
        "dev.custody.runtime.flow"
    };

    private static final Pattern IMPURE_TYPES = Pattern.compile("""
            java\\.lang\\.(Thread|Process|ProcessBuilder|ProcessHandle|Runtime)
            | java\\.util\\.(Random|SplittableRandom|Timer|Date|IdentityHashMap|WeakHashMap)
            | java\\.util\\.concurrent\\.(.*Executor.+|ThreadPoolExecutor|ForkJoinPool|ThreadLocalRandom|CountDownLatch|Semaphore)
            | java\\.time\\.(Clock|InstantSource)
            | java\\.security\\.SecureRandom
            | java\\.io\\.(File|FileInputStream|FileOutputStream|RandomAccessFile)
            | java\\.nio\\.channels\\..*Socket.*
            | (java\\.net|io\\.netty|org\\.apache\\.(zookeeper|curator))\\..*
            """, Pattern.COMMENTS);

    private static final Pattern IMPURE_MEMBERS = Pattern.compile("""
            java\\.lang\\.System\\.(currentTimeMillis|nanoTime|identityHashCode|getenv|getProperty)
            | java\\.lang\\.Math\\.random
            | java\\.util\\.UUID\\.randomUUID
            | java\\.time\\.\\w+\\.now
            | java\\.util\\.concurrent\\.CompletableFuture\\.(\\w+Async|orTimeout|completeOnTimeout|delayedExecutor)
            | java\\.nio\\.file\\.(Path\\.of|Paths\\.get|FileSystems\\.getDefault)
            | java\\..*\\.(parallel|parallelStream)
            """, Pattern.COMMENTS);

    @Test
    void everyClassBelongsToOneLayer() {
        assertThat(CLASSES.stream().map(ArchitectureTest::getLayer).distinct())
                .containsExactlyInAnyOrderElementsOf(LAYERS);
    }

    @ParameterizedTest
    @FieldSource("LAYERS")
    void layerDependsOnlyOnLowerLayers(String layer) {
        List<String> higherLayers = LAYERS.subList(0, LAYERS.indexOf(layer));
        noClasses()
                .that()
                .resideInAPackage(ROOT_PACKAGE + layer + "..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(toPackagePatterns(higherLayers.toArray(String[]::new)))
                .check(CLASSES);
    }

    @ParameterizedTest
    @ValueSource(strings = {"group", "storage"})
    void subpackagesHaveNoCycles(String layer) {
        slices().matching("dev.custody.(**)")
                .should()
                .beFreeOfCycles()
                .check(CLASSES.that(JavaClass.Predicates.resideInAPackage(ROOT_PACKAGE + layer + "..")));
    }

    @Test
    void custodyRulesDependOnlyOnValueTypes() {
        noClasses()
                .that()
                .resideInAPackage("dev.custody.custody..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(toPackagePatterns("replication", "storage", "transport", "runtime", "config"))
                .check(CLASSES);
    }

    @Test
    void protocolLogicUsesNoThreadClockRandomnessOrSocket() {
        noClasses()
                .that()
                .resideInAnyPackage(PURE_PACKAGES)
                .should()
                .dependOnClassesThat()
                .haveNameMatching("(?x)" + IMPURE_TYPES.pattern())
                .orShould()
                .accessTargetWhere(DescribedPredicate.describe("is not deterministic", ArchitectureTest::isImpure))
                .check(CLASSES);
    }

    /** Storage reaches files through the {@code Path} that it is given, whose file system can be a simulated one. */
    @Test
    void onlyStorageAmongProtocolLogicUsesFiles() {
        noClasses()
                .that()
                .resideInAnyPackage(PURE_PACKAGES)
                .and()
                .resideOutsideOfPackage("dev.custody.storage..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("java.nio.file..", "java.nio.channels..")
                .check(CLASSES);
    }

    private static boolean isImpure(JavaAccess<?> access) {
        return IMPURE_MEMBERS
                .matcher(access.getTargetOwner().getName() + "." + access.getName())
                .matches();
    }

    private static String getLayer(JavaClass javaClass) {
        return javaClass.getName().substring(ROOT_PACKAGE.length()).split("\\.", 2)[0];
    }

    private static String[] toPackagePatterns(String... layers) {
        return Arrays.stream(layers).map(layer -> ROOT_PACKAGE + layer + "..").toArray(String[]::new);
    }
}

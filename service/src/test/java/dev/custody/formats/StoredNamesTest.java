package dev.custody.formats;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.Stored;
import java.io.IOException;
import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every stored value has explicit names, and keeps each name and type that a release has written. */
final class StoredNamesTest {
    private static final Map<String, String> CLASS_NAMES_BY_FORMAT = Map.ofEntries(
            Map.entry("audit_segment", "control.AuditSegments$Content"),
            Map.entry("group_command", "group.state.GroupCommand"),
            Map.entry("group_image", "storage.engine.GroupImage"),
            Map.entry("group_state", "group.state.GroupState"),
            Map.entry("job_definition", "control.jobs.JobDefinition"),
            Map.entry("job_event", "control.jobs.JobEvent"),
            Map.entry("job_header", "control.jobs.JobZnodes$DefinitionHeader"),
            Map.entry("liveness", "control.Znodes$Liveness"),
            Map.entry("maintenance_window", "control.Znodes$MaintenanceWindow"),
            Map.entry("node_registration", "control.NodeRegistration"),
            Map.entry("placement", "model.Placement"),
            Map.entry("process_record", "servers.process.ProcessRecord"),
            Map.entry("region_state", "control.Znodes$RegionState"),
            Map.entry("region_witness", "witness.RegionWitness"),
            Map.entry("replica_state", "replication.LocalCopy$DurableState"),
            Map.entry("request_bucket", "control.RequestBucket$Content"),
            Map.entry("staged_copy", "storage.engine.StagedCopy"),
            Map.entry("storage_report", "control.StorageReport"),
            Map.entry("usage_history", "control.UsageHistory"),
            Map.entry("witness_record", "witness.WitnessRecord"),
            Map.entry("witness_reply", "witness.WitnessReply"),
            Map.entry("witness_request", "witness.WitnessRequest"));

    static List<Path> listGoldenFiles() throws IOException {
        return GoldenFiles.listFiles("stored-names.txt", StoredNamesTest::listStoredPaths);
    }

    @ParameterizedTest
    @MethodSource("listGoldenFiles")
    void keepsEveryReleasedName(Path goldenFile) throws IOException {
        assertThat(Files.readAllLines(goldenFile))
                .isNotEmpty()
                .filteredOn(Predicate.not(listStoredPaths()::contains))
                .as("names that this build lacks")
                .isEmpty();
    }

    private static Set<String> listStoredPaths() {
        Set<String> paths = new TreeSet<>();
        CLASS_NAMES_BY_FORMAT.forEach((format, className) ->
                addPaths(format, Class.forName(StoredNamesTest.class.getModule(), "dev.custody." + className), paths));
        return paths;
    }

    private static void addPaths(String path, Type type, Set<String> paths) {
        if (type instanceof ParameterizedType container) {
            List<Type> arguments = List.of(container.getActualTypeArguments());
            if (arguments.size() == 2) {
                addPaths(path + "{key}", arguments.getFirst(), paths);
            }
            addPaths(path + "[]", arguments.getLast(), paths);
            return;
        }
        var rawType = (Class<?>) type;
        if (!rawType.getName().startsWith("dev.custody.")) {
            paths.add(path + ": "
                    + MethodType.methodType(rawType).unwrap().returnType().getSimpleName());
        } else if (rawType.isInterface()) {
            GoldenFiles.listRecords(rawType).forEach(variant -> {
                paths.add(path + "/" + getStoredName(variant));
                addPaths(path + "/" + getStoredName(variant), variant, paths);
            });
        } else {
            for (Field field : rawType.getDeclaredFields()) {
                if (field.isEnumConstant()) {
                    paths.add(path + " = " + getStoredName(field));
                } else if (!rawType.isEnum() && (field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0) {
                    addPaths(path + "." + getStoredName(field), field.getGenericType(), paths);
                }
            }
        }
    }

    private static String getStoredName(AnnotatedElement element) {
        assertThat(element.getAnnotation(Stored.class))
                .as("@Stored of %s", element)
                .isNotNull();
        return element.getAnnotation(Stored.class).value();
    }
}

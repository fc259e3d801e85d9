package dev.custody.formats;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The files that record each release's formats. {@code -Dcustody.recordRelease=VERSION} writes those of this build. */
public final class GoldenFiles {
    private static final Path DIRECTORY = Path.of("src/test/formats");

    private GoldenFiles() {}

    /** Returns the file {@code fileName} of every release. */
    public static List<Path> listFiles(String fileName, Supplier<Collection<String>> listCurrentLines)
            throws IOException {
        String release = System.getProperty("custody.recordRelease");
        if (release != null) {
            Files.write(Files.createDirectories(DIRECTORY.resolve(release)).resolve(fileName), listCurrentLines.get());
        }
        try (Stream<Path> releases = Files.list(DIRECTORY)) {
            return releases.map(directory -> directory.resolve(fileName))
                    .filter(Files::exists)
                    .sorted()
                    .toList();
        }
    }

    static Stream<Class<?>> listRecords(Class<?> type) {
        return type.isSealed()
                ? Stream.of(type.getPermittedSubclasses())
                        .flatMap(GoldenFiles::listRecords)
                        .distinct()
                : Stream.of(type);
    }
}

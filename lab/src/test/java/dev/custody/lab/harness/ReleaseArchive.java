package dev.custody.lab.harness;

import dev.custody.config.ProductVersion;
import java.io.IOException;
import java.nio.file.Path;

/** An archive that the build has just packaged, unpacked outside the checkout. */
public record ReleaseArchive(Path root) {
    public static ReleaseArchive unpackInto(Path directory) throws IOException, InterruptedException {
        return unpackArchive("custody", directory);
    }

    public static ReleaseArchive unpackLabInto(Path directory) throws IOException, InterruptedException {
        return unpackArchive("custody-lab", directory);
    }

    private static ReleaseArchive unpackArchive(String baseName, Path directory)
            throws IOException, InterruptedException {
        String name = baseName + "-" + ProductVersion.readVersion();
        Path archive = Path.of("target", name + ".tar.gz").toAbsolutePath();
        CommandOutput.runProgram(directory, "tar", "--extract", "--file", archive.toString())
                .assertSuccess();
        return new ReleaseArchive(directory.resolve(name));
    }

    /** Returns the absolute path of one of the archive's files, for a command line. */
    public String getPath(String relativePath) {
        return root.resolve(relativePath).toString();
    }
}

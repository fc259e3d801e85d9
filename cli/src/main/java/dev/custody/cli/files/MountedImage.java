package dev.custody.cli.files;

import dev.custody.cli.client.Deadline;
import dev.custody.security.NbdUrls;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** An NBD export as a file, through nbdfuse, so that tools transfer only the blocks that they read. */
record MountedImage(Path path, Process process, Path errorFile) implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
    private static final Duration MOUNT_TIMEOUT = Duration.ofMinutes(2);

    static MountedImage mountExport(Path directory, URI gateway, String exportName) throws IOException {
        // nbdfuse accepts no TLS credentials in a URL, so QEMU makes the connection.
        List<String> arguments = new ArrayList<>(List.of("--read-only"));
        String options = "driver=nbd,host=%s,port=%s,export=%s"
                .formatted(gateway.getHost().replaceAll("[\\[\\]]", ""), gateway.getPort(), exportName);
        Path tlsDirectory = NbdUrls.findTlsDirectory(gateway);
        if (tlsDirectory != null) {
            arguments.add("--object=tls-creds-x509,id=tls,endpoint=client,dir=" + escapeOption(tlsDirectory));
            options += ",tls-creds=tls";
        }
        arguments.add(options);
        return mountImage(directory, arguments);
    }

    /** Mounts a range of this image. Writes to it go to a temporary file. */
    MountedImage mountWritableCopy(Path directory, long offset, long length) throws IOException {
        String options = "driver=raw,offset=%s,size=%s,file.locking=off,file.filename=%s"
                .formatted(offset, length, escapeOption(path));
        return mountImage(directory, List.of("--snapshot", options));
    }

    /** Throws if a read or write of this image has failed. nbdfuse logs each failure under the name of libnbd's function. */
    void checkRequests() throws IOException {
        for (String line : Programs.readMessages(errorFile).lines().toList()) {
            if (line.startsWith("nbd_")) {
                throw new IOException("a request to the disk has failed: " + line);
            }
        }
        if (!process.isAlive()) {
            throw Programs.createFailure("nbdfuse", process, errorFile);
        }
    }

    @Override
    public void close() {
        process.destroy();
        process.onExit().join();
    }

    private static String escapeOption(Path value) {
        return value.toString().replace(",", ",,");
    }

    private static MountedImage mountImage(Path directory, List<String> serverArguments) throws IOException {
        Path mountPoint = Files.createTempDirectory(directory, "mount-");
        Path pidFile = Path.of(mountPoint + ".pid");
        Path errorFile = Path.of(mountPoint + ".stderr");
        Path imageFile = mountPoint.resolve("image");
        List<String> command = new ArrayList<>(List.of(
                "nbdfuse",
                "--connections=1",
                "--pidfile=" + pidFile,
                imageFile.toString(),
                "--socket-activation",
                "qemu-nbd",
                "--image-opts"));
        command.addAll(serverArguments);
        var image = new MountedImage(
                imageFile, Programs.prepareProcess(command, errorFile).start(), errorFile);
        try {
            for (var deadline = new Deadline(MOUNT_TIMEOUT); !Files.exists(pidFile); deadline.sleepFor(POLL_INTERVAL)) {
                if (!image.process.isAlive() || deadline.hasExpired()) {
                    image.close();
                    throw Programs.createFailure("nbdfuse", image.process, errorFile);
                }
            }
            return image;
        } catch (RuntimeException exception) {
            image.close();
            throw exception;
        }
    }
}

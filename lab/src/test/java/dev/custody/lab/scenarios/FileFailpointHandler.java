package dev.custody.lab.scenarios;

import dev.custody.api.model.Json;
import dev.custody.runtime.Failpoint;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/**
 * The node's side of a {@link FailpointHold}. The first thread that matches a trigger file renames it, and waits until the
 * test deletes the renamed file. Each failpoint has a directory in the cluster's, the nodes' working directory.
 */
public final class FileFailpointHandler implements Failpoint.Handler {
    static final List<String> JVM_OPTIONS =
            List.of("-D%s=%s".formatted(Failpoint.HANDLER_PROPERTY, FileFailpointHandler.class.getName()));
    static final String TRIGGER_SUFFIX = ".trigger";
    static final String ANY_SUBJECT = "*";
    static final Duration POLL_INTERVAL = Duration.ofMillis(2);

    private final long pid = ProcessHandle.current().pid();
    private final Map<Trigger, Integer> matchCounts = new ConcurrentHashMap<>();

    /** Each process of {@code pids} lets {@code skipCount} matches pass. */
    record Trigger(String id, List<Long> pids, String subject, int skipCount) {
        String formatHeldFileName(long heldPid) {
            return "%s.%d.held".formatted(id, heldPid);
        }
    }

    @Override
    public void handleFailpoint(Failpoint failpoint, String subject) {
        File[] triggerFiles = new File(failpoint.name()).listFiles((_, name) -> name.endsWith(TRIGGER_SUFFIX));
        for (File triggerFile : Objects.requireNonNullElse(triggerFiles, new File[0])) {
            holdIfMatching(triggerFile.toPath(), subject);
        }
    }

    private void holdIfMatching(Path triggerFile, String subject) {
        try {
            Trigger trigger = Json.MAPPER.readValue(Files.readAllBytes(triggerFile), Trigger.class);
            if (trigger.pids().contains(pid)
                    && List.of(ANY_SUBJECT, subject).contains(trigger.subject())
                    && matchCounts.merge(trigger, 1, Integer::sum) > trigger.skipCount()) {
                Path heldFile = Files.move(
                        triggerFile,
                        triggerFile.resolveSibling(trigger.formatHeldFileName(pid)),
                        StandardCopyOption.ATOMIC_MOVE);
                while (Files.exists(heldFile)) {
                    LockSupport.parkNanos(POLL_INTERVAL.toNanos());
                }
            }
        } catch (NoSuchFileException _) {
            // Another thread is held, or the test has closed the hold.
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}

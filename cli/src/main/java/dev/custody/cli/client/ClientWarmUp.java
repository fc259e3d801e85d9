package dev.custody.cli.client;

import dev.custody.api.model.GroupList;
import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.Json;
import dev.custody.api.model.RegionView;
import dev.custody.config.YamlFiles;

/** Initializes Jackson on other cores while picocli reads the command line (journal/cli-start-up.md). */
public final class ClientWarmUp {
    private ClientWarmUp() {}

    /** Jackson builds a type's codec when a reader or writer for it is created, and keeps it in the mapper. */
    public static void startWarmUp() {
        BackgroundTasks.EXECUTOR.execute(() -> YamlFiles.prepareReader(ClientConfiguration.class));
        BackgroundTasks.EXECUTOR.execute(() -> {
            Json.MAPPER.readerFor(RegionView.class);
            Json.MAPPER.writerFor(GroupSelection.class);
            Json.MAPPER.readerFor(GroupList.class);
        });
    }
}

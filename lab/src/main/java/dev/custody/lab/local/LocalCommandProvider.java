package dev.custody.lab.local;

import dev.custody.cli.CommandProvider;
import java.util.List;

/** Registers {@code custody local}. */
public final class LocalCommandProvider implements CommandProvider {
    @Override
    public List<Class<?>> listCommandClasses() {
        return List.of(LocalCommand.class);
    }
}

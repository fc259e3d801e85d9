package dev.custody.lab.bench;

import dev.custody.cli.CommandProvider;
import java.util.List;

/** Registers {@code custody bench}. */
public final class BenchCommandProvider implements CommandProvider {
    @Override
    public List<Class<?>> listCommandClasses() {
        return List.of(BenchCommand.class);
    }
}

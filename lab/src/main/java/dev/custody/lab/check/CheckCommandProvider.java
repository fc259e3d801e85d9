package dev.custody.lab.check;

import dev.custody.cli.CommandProvider;
import java.util.List;

/** Registers {@code custody check}. */
public final class CheckCommandProvider implements CommandProvider {
    @Override
    public List<Class<?>> listCommandClasses() {
        return List.of(CheckCommand.class);
    }
}

package dev.custody.lab.demo;

import dev.custody.cli.CommandProvider;
import dev.custody.lab.orders.OrderServerCommand;
import java.util.List;

/** Registers {@code custody demo} and the server that it manages. */
public final class DemoCommandProvider implements CommandProvider {
    @Override
    public List<Class<?>> listCommandClasses() {
        return List.of(DemoCommand.class, OrderServerCommand.class);
    }
}

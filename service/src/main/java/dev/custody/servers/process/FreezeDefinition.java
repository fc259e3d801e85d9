package dev.custody.servers.process;

import java.util.List;

/** A driver's commands that quiesce a server for a recovery point. They are executed without a shell. */
public record FreezeDefinition(List<String> freezeCommand, List<String> thawCommand) {}

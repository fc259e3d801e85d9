package dev.custody.lab.demo;

import dev.custody.cli.Output;
import dev.custody.lab.local.ClusterOptions;
import dev.custody.lab.local.ScopedCluster;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code custody demo}. It exits with an error if an acknowledged order is missing at the end. */
@Command(
        name = "demo",
        description = "Run a split-brain incident on a temporary local cluster, and account for every order.")
public final class DemoCommand implements Callable<Integer> {
    @Mixin
    private Output output;

    @Option(
            names = "--witness",
            description = "Instead, cut the link with and without a witness, and count the splits.")
    private boolean comparesWitness;

    @Spec
    private CommandSpec command;

    @Override
    public Integer call() throws IOException {
        CommandLine commandLine = command.commandLine();
        var printer = new StepPrinter(output.isJson() ? commandLine.getErr() : commandLine.getOut());
        printer.printStep("Start regions north and south, 3 node processes each, as `custody local up` does");
        OrderReport report;
        try (var scope = ScopedCluster.start(null, ClusterOptions.DEFAULT)) {
            printer.printLine("$ export DIR=" + scope.getCluster().getLayout().directory());
            printer.printLine("$ export CUSTODY_CONFIG=$DIR/client.yaml");
            if (comparesWitness) {
                var comparison = new WitnessComparison(printer, scope.getCluster()).runComparison();
                output.printResult(comparison, comparison::formatText);
                return comparison.getExitCode();
            }
            report = new Incident(printer, scope.getCluster()).runIncident();
            printer.printStep("Stop the cluster and delete its files");
        }
        output.printResult(report, report::formatText);
        return report.getExitCode();
    }
}

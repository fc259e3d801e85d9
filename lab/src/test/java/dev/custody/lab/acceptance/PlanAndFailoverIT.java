package dev.custody.lab.acceptance;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.api.model.JobView;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.Deadline;
import dev.custody.cli.client.JobRunner;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.cli.plan.PlanReader;
import dev.custody.cli.plan.ResyncPlan;
import dev.custody.lab.harness.CommandOutput;
import dev.custody.lab.harness.Operator;
import dev.custody.lab.harness.SharedCluster;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.local.ClusterOptions;
import dev.custody.lab.orders.OrderClient;
import dev.custody.lab.orders.OrderRecords;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Plans and failovers that are interrupted, outdated or refused. Each test has its own groups, selected by a label. */
class PlanAndFailoverIT {
    private static final int ORDER_COUNT = 10;
    private static final TestCluster CLUSTER = new TestCluster();

    @RegisterExtension
    static final SharedCluster SHARED = new SharedCluster(CLUSTER);

    @Test
    void finishesAnInterruptedPlanOnceAndRefusesChangedRows() throws IOException {
        String selector = createGroups("plan", 5, "");
        runCustody("takeover %s --region south --force", selector).assertSuccess();
        Path file = CLUSTER.getWorkingDirectory().resolve("plan.csv");
        runCustody(
                        "resync plan %s --keep south --override north:plan-0 --override north:plan-1 --override skip:plan-4 -o %s",
                        selector, file)
                .assertSuccess();
        assertThat(listOutcomes(runCustody("resync apply %s --dry-run --json", file)))
                .containsOnly("done");
        runCustody("takeover plan-1 plan-2 --region south").assertSuccess();
        ResyncPlan plan = PlanReader.readPlan(file);
        // The regions get the plan in the less convenient order, and no client waits for it.
        assertThat(submitPlan(plan, SOUTH).results().getFirst().outcome()).isEqualTo(Outcome.QUEUED);
        submitPlan(plan, NORTH);
        runCustody("group wait plan-0 plan-3 --for protected").assertSuccess();

        CommandOutput first = runCustody("resync apply %s --yes --json", file).assertExitCode(ExitCode.REFUSED);
        CommandOutput second = runCustody("resync apply %s --yes --json", file).assertExitCode(ExitCode.REFUSED);

        assertThat(first.parseJson().findValuesAsText("reason"))
                .containsExactly("null", "epoch_changed", "epoch_changed", "null");
        assertThat(second.parseJson().required("results"))
                .isEqualTo(first.parseJson().required("results"));
        JsonNode groups = CLUSTER.runCustodyJson("group", "list", selector);
        assertThat(groups.findValuesAsText("protection"))
                .containsExactly("protected", "split", "split", "protected", "split");
        assertThat(groups.findValues(NORTH))
                .extracting(side -> side.required("epoch").asInt())
                .containsExactly(3, 1, 1, 2, 1);
        assertThat(CLUSTER.runCustodyJson("backup", "list", selector).findValuesAsText("region"))
                .containsExactlyInAnyOrder(SOUTH, NORTH);
    }

    @Test
    void stopsNoServerIfAGroupIsRefusedAndThenMovesEveryOrder() throws IOException {
        String selector = createGroups("entry", 2, "driver: %s,".formatted(ClusterOptions.ORDER_ENTRY_DRIVER));
        List<String> acknowledgedOrders = new ArrayList<>();
        try (var north = OrderClient.start(CLUSTER.getLocalCluster(), NORTH, "entry-0", "server");
                var south = OrderClient.start(CLUSTER.getLocalCluster(), SOUTH, "entry-0", "server")) {
            OrderClient.waitForOrders(List.of(north), ORDER_COUNT, Operator.TIMEOUT);
            runCustody("mirror pause entry-1").assertSuccess();
            CommandOutput refusal =
                    runCustody("failover %s --to south --yes --json", selector).assertExitCode(ExitCode.REFUSED);
            assertThat(refusal.parseJson().findValuesAsText("reason")).containsExactly("not_protected");
            OrderClient.waitForOrders(List.of(north), ORDER_COUNT, Operator.TIMEOUT);

            CommandOutput partial =
                    runCustody("failover %s --to south --partial --request-id entry --yes --json", selector);
            assertThat(listOutcomes(partial)).containsExactly("done", "refused");
            assertThat(partial.parseJson()
                            .requiredAt("/results/0/downtime_seconds")
                            .asDouble())
                    .isPositive();
            OrderClient.waitForOrders(List.of(south), ORDER_COUNT, Operator.TIMEOUT);

            runCustody("mirror resume entry-1").assertSuccess();
            runCustody("group wait entry-1 --for mirrored").assertSuccess();
            runCustody("failover %s --to south --request-id entry", selector).assertSuccess();
            runCustody("failover %s --to north --yes", selector).assertSuccess();
            OrderClient.waitForOrders(List.of(north), ORDER_COUNT, Operator.TIMEOUT);
            acknowledgedOrders.addAll(north.listAcknowledgedOrders());
            acknowledgedOrders.addAll(south.listAcknowledgedOrders());
        }
        try (NbdClient disk = CLUSTER.connectExport(NORTH, "entry-0/data")) {
            assertThat(OrderRecords.readOrders(disk::read, disk.getSizeBytes())).containsAll(acknowledgedOrders);
        }
        runCustody("group delete %s --yes", selector).assertSuccess();
    }

    @Test
    void finishesAFailoverAfterACutAndTheLossOfTheController() throws IOException {
        int groupCount = 12;
        String selector = createGroups("move", groupCount, "");
        // The final snapshots need several seconds at this rate, so the faults find the groups released.
        runCustody("local link set --link-rate 8mbit").assertSuccess();
        for (int groupIndex = 0; groupIndex < groupCount; groupIndex++) {
            try (NbdClient disk = CLUSTER.connectExport(NORTH, "move-" + groupIndex + "/data")) {
                disk.write(0, createBlocks(groupIndex));
            }
        }
        String controller = getRegion(NORTH).getStatus().controller();
        String command = "failover %s --to south --request-id move --yes --json".formatted(selector);
        runCustody(command + " --no-wait").assertSuccess();
        Operator.awaitCondition("a group is released")
                .until(() -> CLUSTER.runCustodyJson("group", "list", selector)
                        .findValuesAsText("state")
                        .contains("released"));

        CLUSTER.connectLink().cutLink();
        CLUSTER.getLocalCluster().killNodes(List.of(controller));
        CLUSTER.getLocalCluster().startNode(controller);
        runCustody("local link set --link-rate 10gbit").assertSuccess();
        CLUSTER.connectLink().healLink();
        runCustody("job watch move");
        runCustody("group wait %s --for protected", selector).assertSuccess();

        assertThat(listOutcomes(runCustody(command).assertSuccess()))
                .hasSize(groupCount)
                .containsOnly("done");
        for (int groupIndex = 0; groupIndex < groupCount; groupIndex++) {
            try (NbdClient disk = CLUSTER.connectExport(SOUTH, "move-" + groupIndex + "/data")) {
                byte[] expected = createBlocks(groupIndex);
                assertThat(disk.read(0, expected.length)).isEqualTo(expected);
            }
        }
        assertThat(CLUSTER.runCustodyJson("backup", "list", selector).required("backups"))
                .isEmpty();
    }

    /** Returns the option that selects the groups. */
    private static String createGroups(String prefix, int groupCount, String serverKeys) throws IOException {
        List<String> groups = IntStream.range(0, groupCount)
                .mapToObj(groupIndex ->
                        "{name: %1$s-%2$d, active_region: north, labels: {test: %1$s}, servers: [{name: server, %3$s disks: [{name: data, size: 1GiB}]}]}"
                                .formatted(prefix, groupIndex, serverKeys))
                .toList();
        String selector = "--selector=test=" + prefix;
        runCustody("group apply -f %s", CLUSTER.writeGroupFile("groups: " + groups))
                .assertSuccess();
        runCustody("group wait %s --for protected", selector).assertSuccess();
        return selector;
    }

    private static JobView submitPlan(ResyncPlan plan, String region) {
        return new JobRunner(getRegion(region), new Deadline(Operator.TIMEOUT), _ -> {})
                .submitJob(
                        JobRunner.Order.createPlanStep(plan.deriveRequestId(), JobAction.RESYNC, plan.rows(), false));
    }

    private static ApiClient getRegion(String region) {
        return CLUSTER.getLocalCluster().createClient().getRegion(region);
    }

    private static byte[] createBlocks(int groupIndex) {
        return Payloads.createPayload(groupIndex, Payloads.MIB);
    }

    private static List<String> listOutcomes(CommandOutput output) throws IOException {
        return output.parseJson().findValuesAsText("outcome");
    }

    /** Splits {@code commandLine} at spaces, and replaces each {@code %s} with the next of {@code values}. */
    private static CommandOutput runCustody(String commandLine, Object... values) {
        String[] arguments = commandLine.split(" ", -1);
        int valueIndex = 0;
        for (int index = 0; index < arguments.length; index++) {
            if (arguments[index].equals("%s")) {
                arguments[index] = values[valueIndex++].toString();
            }
        }
        return CLUSTER.runCustody(arguments);
    }
}

package dev.custody.cli.plan;

import dev.custody.api.model.PlanRow;
import dev.custody.model.Digests;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedSet;

/**
 * A plan as read from its file.
 *
 * @param planIds of the plans that the rows came from; more than one if files were joined
 * @param rows those that are not skipped
 */
public record ResyncPlan(SortedSet<String> planIds, List<PlanRow> rows, int skippedRowCount) {
    private static final int REQUEST_ID_BYTES = 12;

    /** The ID depends on the choices alone, so it survives sorting and saving the file again. */
    public String deriveRequestId() {
        byte[] digest = Digests.computeSha256(String.join(",", planIds) + ":" + PlanRow.digestRows(rows));
        return "plan-" + HexFormat.of().formatHex(digest, 0, REQUEST_ID_BYTES);
    }
}

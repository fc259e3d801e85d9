package dev.custody.lab.harness;

import static dev.custody.lab.local.LocalCluster.getPeerRegion;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.awaitility.core.ConditionFactory;

/** The steps of an incident for one group, each through the CLI. */
public final class Operator {
    public static final Duration TIMEOUT = Duration.ofMinutes(3);

    private final TestCluster cluster;
    private final String groupName;

    public Operator(TestCluster cluster, String groupName) {
        this.cluster = cluster;
        this.groupName = groupName;
    }

    public static ConditionFactory awaitCondition(String description) {
        return await(description).atMost(TIMEOUT);
    }

    /** {@code condition} is protected or mirrored. */
    public void waitFor(String condition) {
        cluster.runCustody("group", "wait", groupName, "--for", condition, "--timeout", TIMEOUT.toSeconds() + "s")
                .assertSuccess();
    }

    public void cutLink() {
        cluster.runCustody("local", "link", "cut").assertSuccess();
    }

    /** Heals the link, and waits until {@code loser} sees the survivor's newer custody across it. */
    public void healLink(String loser) {
        cluster.runCustody("local", "link", "heal").assertSuccess();
        awaitCondition("a resync would be accepted")
                .untilAsserted(() -> cluster.runCustody("resync", groupName, "--stand-down", loser, "--dry-run")
                        .assertSuccess());
    }

    /** Forced, because a standby takes a few seconds to notice a cut. */
    public void takeOver(String region) {
        cluster.runCustody("takeover", groupName, "--region", region, "--force", "--yes")
                .assertSuccess();
    }

    /** Cuts the link, and leaves both regions active with the higher epoch in {@code survivor}. */
    public void splitGroup(String survivor) throws IOException {
        String loser = getPeerRegion(survivor);
        boolean survivorWasActive = getState(survivor).equals("active");
        cutLink();
        if (survivorWasActive) {
            takeOver(loser);
        }
        takeOver(survivor);
        assertThat(List.of(getState(survivor), getState(loser))).containsOnly("active");
        assertThat(getEpoch(survivor)).isGreaterThan(getEpoch(loser));
    }

    /** Heals the link, stands {@code loser} down, waits until the standby is current, and returns the backup's ID. */
    public String resyncGroup(String loser) throws IOException {
        return resyncGroup(loser, "mirrored");
    }

    /** A survivor that keeps writing is never mirrored, so its {@code condition} is protected. */
    public String resyncGroup(String loser, String condition) throws IOException {
        healLink(loser);
        JsonNode result = cluster.runCustodyJson("resync", groupName, "--stand-down", loser, "--yes")
                .requiredAt("/results/0");
        assertThat(result.required("outcome").asText()).isEqualTo("done");
        assertThat(getState(loser)).isEqualTo("standby");
        waitFor(condition);
        assertNotFlagged();
        return result.required("backup_id").asText();
    }

    /** Makes a standby's disks readable. The cut ensures that they hold only what had been mirrored. */
    public void activateStandby(String region) {
        cutLink();
        takeOver(region);
    }

    /** Returns the directory that holds the images. */
    public Path exportBackup(String backupId) throws IOException {
        Path outputDirectory = Files.createTempDirectory(cluster.getWorkingDirectory(), "export-");
        cluster.runCustody("backup", "export", backupId, "--output-directory", outputDirectory.toString())
                .assertSuccess();
        return outputDirectory;
    }

    public JsonNode listBackups() throws IOException {
        return cluster.runCustodyJson("backup", "list", groupName).required("backups");
    }

    public JsonNode getRegionStatus(String region) throws IOException {
        return cluster.getGroupStatus(groupName).required("regions").required(region);
    }

    public String getState(String region) throws IOException {
        return getRegionStatus(region).required("state").asText();
    }

    public long getEpoch(String region) throws IOException {
        return getRegionStatus(region).required("epoch").asLong();
    }

    public void assertNotFlagged() throws IOException {
        assertThat(cluster.getGroupStatus(groupName).required("regions").findValuesAsText("split_brain_risk"))
                .containsExactly("false", "false");
    }
}

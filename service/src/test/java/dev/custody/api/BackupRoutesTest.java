package dev.custody.api;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.BackupChanges;
import dev.custody.api.model.BackupList;
import dev.custody.api.model.BackupView;
import dev.custody.api.model.JobView;
import dev.custody.api.model.SparseStreamTest;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Backup;
import dev.custody.model.BlockBatch;
import dev.custody.model.Blocks;
import dev.custody.model.DiskSpec;
import dev.custody.model.Extent;
import dev.custody.model.GroupSpec;
import dev.custody.model.Outcome;
import dev.custody.model.ServerSpec;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BackupRoutesTest {
    private static final String BACKUP_ID = "orders.v2.e1-0000002a";
    private static final String CONTENT_PATH = "/v1/backups/" + BACKUP_ID + "/disks/data/content";
    private static final String BULK_JOB = "{'request_id': 'bulk', 'action': '%s', 'backups': %s}";
    private static final int SIZE_BYTES = 5 * BLOCK_BYTES + 512;

    @AutoClose
    private final ApiFixture api = new ApiFixture();

    private final byte[] blocks = new byte[6 * BLOCK_BYTES];
    private FakeRegion.Group group;

    /** Each read returns three blocks, of which the middle one is a zero extent. */
    @BeforeEach
    void createBackup() {
        api.applyGroups("", ApiFixture.formatGroup("orders.v2", "north", SIZE_BYTES + "B"));
        group = api.region.getGroup("orders.v2");
        group.backups = List.of(new Backup(
                BACKUP_ID,
                group.name,
                "north",
                1,
                List.of(1L),
                new UUID(1, 1),
                0,
                1,
                "r1",
                "operator",
                group.spec,
                0,
                null,
                Backup.Cause.STAND_DOWN,
                false));
        new Random(1).nextBytes(blocks);
        Arrays.fill(blocks, BLOCK_BYTES, 2 * BLOCK_BYTES, (byte) 0);
        Arrays.fill(blocks, 4 * BLOCK_BYTES, 5 * BLOCK_BYTES, (byte) 0);
        group.readAllocated = this::readBlocks;
    }

    @Test
    void listsAndShowsBackup() {
        BackupView backup = api.get("/v1/backups/" + BACKUP_ID, BackupView.class);

        assertThat(backup.spec()).isEqualTo(group.spec);
        assertThat(api.get("/v1/backups", BackupList.class).backups()).containsExactly(backup);
        api.expectError("GET", "/v1/backups/orders.v2.e9-0", "", ApiError.Code.UNKNOWN_BACKUP);
        api.expectError("GET", CONTENT_PATH.replace("data", "log"), "", ApiError.Code.UNKNOWN_DISK);
        api.expectError("GET", CONTENT_PATH + "?offset=" + (SIZE_BYTES + 1), "", ApiError.Code.INVALID_REQUEST);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'created_by': 'r1'}                           | 1
            {'created_by': 'r1', 'empty': true}            | 0
            {'selector': {'id': 'orders.v2'}}              | 1
            {'created_by': 'r2'}                           | 0
            {'created_by': 'r1', 'selector': {'id': 'x'}}  | 0
            {'ids': ['orders.v2.e1-0000002b', 'x.e1-0']}   | 0
            """)
    void givesAJobTheBackupsThatSatisfyAllCriteria(String selection, int expectedCount) {
        JobView job = api.post("/v1/jobs", BULK_JOB.formatted("delete_backup", selection), JobView.class);

        assertThat(job.results())
                .extracting(JobView.Result::backupId)
                .isEqualTo(Collections.nCopies(expectedCount, BACKUP_ID));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            delete_backup    | {}
            delete_backup    | {'ids': [null]}
            delete_backup    | {'ids': ['orders']}
            delete_backup    | {'created_by': ''}
            delete_backup    | {'selector': {'id': null}}
            delete_backup    | {'empty': true}, 'groups': {'all': true}
            restore_in_place | {'empty': true}
            """)
    void badBackupSelectionStoresNoJob(String action, String selection) {
        api.expectError("POST", "/v1/jobs", BULK_JOB.formatted(action, selection), ApiError.Code.INVALID_REQUEST);

        assertThat(api.jobStore.listNewestJobs(1)).isEmpty();
    }

    @Test
    void listsWholeDiskForCopyWhoseChangesAreUnknown() {
        group.backups = List.of(group.backups.getFirst().withChangeList(Backup.ChangeList.WHOLE_DISKS));

        assertThat(api.get(CONTENT_PATH.replace("content", "changes"), BackupChanges.class)
                        .ranges())
                .containsExactly(new BackupChanges.Range(0, SIZE_BYTES));
    }

    @Test
    void endsTheReadersClaimOnlyAfterTheLastDisk() throws IOException {
        Backup backup = group.backups.getFirst();
        List<DiskSpec> disks = List.of(new DiskSpec("data", SIZE_BYTES), new DiskSpec("log", SIZE_BYTES));
        group.backups = List.of(backup.withSpec(
                group.spec.withRestoredServers(List.of(new ServerSpec("db", 1, null, Map.of(), Map.of(), disks)))));
        downloadDisk(0);
        assertThat(group.claims).isNotEmpty().noneMatch(GroupRequest.ListAllocation::endsClaim);

        api.sendRequest("GET", CONTENT_PATH.replace("data", "log"), "");

        assertThat(group.claims).anyMatch(claim -> claim.endsClaim() && claim.delaysClaimEnd());
        assertThat(group.claims.stream()
                        .map(GroupRequest.ListAllocation::readerId)
                        .distinct())
                .hasSize(1)
                .doesNotContain(0L);
    }

    @Test
    void actsOnlyOnConfirmedBackups() {
        JobView job = api.post(
                "/v1/jobs",
                BULK_JOB.formatted("delete_backup", "{'created_by': 'r1', 'confirmed_ids': ['other.e1-0000002b']}"),
                JobView.class);

        assertThat(job.results())
                .singleElement()
                .extracting(JobView.Result::backupId, JobView.Result::outcome)
                .containsExactly(BACKUP_ID, Outcome.FAILED);
    }

    @Test
    void tellsExpiredJobFromUnknownOne() {
        api.expectError("GET", "/v1/jobs/bulk", "", ApiError.Code.UNKNOWN_JOB);
        api.post("/v1/jobs", BULK_JOB.formatted("hold_backup", "{'created_by': 'r1'}"), JobView.class);

        api.jobStore.expireJob("bulk");

        api.expectError("GET", "/v1/jobs/bulk", "", ApiError.Code.EXPIRED_JOB);
    }

    @Test
    void selectsBackupOfDeletedGroupByItsLastLabels() {
        group.backups = List.of(
                group.backups.getFirst().withDeletedGroup(new Backup.DeletedGroup(Map.of("id", "deleted"), 2, false)));

        assertThat(countSelectedBackups("deleted")).containsOnly(1);
        assertThat(countSelectedBackups("orders.v2")).containsOnly(0);
    }

    @Test
    void selectsBackupOfTwinByThePresentLabels() {
        checkSelectionOfRelabelledTwin(group.backups.getFirst().withChangeList(Backup.ChangeList.EXACT));
    }

    @Test
    void selectsEarlierReleasesBackupOfTwinByThePresentLabels() {
        checkSelectionOfRelabelledTwin(group.backups.getFirst().withChangeList(null));
    }

    private void checkSelectionOfRelabelledTwin(Backup backup) {
        group.backups = List.of(backup);
        group.history = List.of(new GroupReply.HistoryEvent("create", backup.epoch() + 1, 0, "", ""));
        GroupSpec spec = group.spec;
        group.spec = new GroupSpec(
                spec.name(),
                spec.priority(),
                spec.rpoMillis(),
                spec.rpoPolicy(),
                Map.of("id", "relabelled"),
                spec.servers(),
                null,
                true);

        assertThat(countSelectedBackups("orders.v2")).containsOnly(0);
        assertThat(countSelectedBackups("relabelled")).containsOnly(1);
    }

    /** The name may have been reused before 0.3.0, and this region may have no trace of that. */
    @Test
    void deletesNoBackupOfEarlierReleaseBySelector() {
        String request = BULK_JOB.formatted("delete_backup", "{'selector': {'id': 'orders.v2'}}");

        assertThat(api.post("/v1/jobs", request, JobView.class).results())
                .extracting(JobView.Result::outcome)
                .containsExactly(Outcome.FAILED);
    }

    /** The deletion that 0.3.0 has recorded is that of a later group. */
    @ParameterizedTest
    @ValueSource(strings = {"create", "takeover create"})
    void selectsEarlierReleasesBackupOfReusedNameByItsOwnLabels(String laterActions) {
        Backup backup = group.backups.getFirst();
        group.backups = List.of(backup.withDeletedGroup(new Backup.DeletedGroup(Map.of("id", "later"), 2, false)));
        group.history = Stream.of(laterActions.split(" "))
                .map(action -> new GroupReply.HistoryEvent(action, 2, backup.sealTimeMillis() + 1, "", ""))
                .toList();

        assertThat(countSelectedBackups("orders.v2")).containsOnly(1);
        assertThat(countSelectedBackups("later")).containsOnly(0);
    }

    @Test
    void selectsBackupOfGroupThatReseedHasLeftWithoutSpec() {
        group.spec = null;

        assertThat(countSelectedBackups("orders.v2")).containsOnly(1);
    }

    /** Returns the counts of a query and of a job. The job may fail a backup that the query omits, and no other. */
    private List<Integer> countSelectedBackups(String labelValue) {
        String selection = "{'selector': {'id': '%s'}}".formatted(labelValue);
        int listedCount = api.post("/v1/backups/query?ignore_missing=true", selection, BackupList.class)
                .backups()
                .size();
        List<JobView.Result> results = api.post(
                        "/v1/jobs",
                        "{'request_id': '%s', 'action': 'hold_backup', 'backups': %s}".formatted(labelValue, selection),
                        JobView.class)
                .results();
        List<JobView.Result> otherResults = results.stream()
                .filter(result -> result.outcome() != Outcome.QUEUED)
                .toList();
        boolean isSealedLabel = labelValue.equals("orders.v2");
        assertThat(otherResults)
                .hasSizeLessThanOrEqualTo(listedCount == 0 && isSealedLabel ? 1 : 0)
                .allMatch(result -> result.outcome() == Outcome.FAILED);
        return List.of(listedCount, results.size() - otherResults.size());
    }

    @Test
    void namesGroupsWhoseBackupsAreMissingFromList() {
        group.available = false;

        assertThat(api.get("/v1/backups", BackupList.class))
                .isEqualTo(new BackupList("north", List.of(), List.of("orders.v2")));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, BLOCK_BYTES, 2 * BLOCK_BYTES + 7, SIZE_BYTES - 1, SIZE_BYTES})
    void downloadsExactlyTheContentFromOffset(int offset) throws IOException {
        byte[] expected = Arrays.copyOf(blocks, SIZE_BYTES);
        Arrays.fill(expected, 0, offset, (byte) 0);

        assertThat(downloadDisk(offset)).isEqualTo(expected);
    }

    @Test
    void downloadsExactContentWhenReadAheadMispredicts() throws IOException {
        group.readAllocated = offset -> readBlocks(offset, offset == 0 ? BLOCK_BYTES : 6 * BLOCK_BYTES);

        assertThat(downloadDisk(0)).isEqualTo(Arrays.copyOf(blocks, SIZE_BYTES));
    }

    @Test
    void endsStreamWithErrorAtCorruptBlock() {
        group.readAllocated = offset -> {
            GroupReply.AllocatedData reply = readBlocks(offset);
            if (offset > 0) {
                reply.blocks().getBytes()[reply.blocks().getDataOffset(0)] ^= 1;
            }
            return reply;
        };

        assertThatThrownBy(() -> downloadDisk(0))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("CORRUPT_DATA");
    }

    private GroupReply.AllocatedData readBlocks(long offset) {
        return readBlocks(offset, offset < 3 * BLOCK_BYTES ? 3 * BLOCK_BYTES : 6 * BLOCK_BYTES);
    }

    private GroupReply.AllocatedData readBlocks(long offset, int endOffset) {
        List<Extent> extents = new ArrayList<>();
        ByteArrayOutputStream data = new ByteArrayOutputStream();
        for (int position = (int) offset; position < endOffset; position += BLOCK_BYTES) {
            boolean zero = position / BLOCK_BYTES % 3 == 1;
            extents.add(new Extent(Blocks.toAddress(2, position), Blocks.toAddress(2, position) + 1, zero));
            data.write(blocks, position, zero ? 0 : BLOCK_BYTES);
        }
        return new GroupReply.AllocatedData(null, BlockBatch.create(extents, data.toByteArray()), endOffset, false);
    }

    private byte[] downloadDisk(int offset) throws IOException {
        return SparseStreamTest.decodeDisk(
                api.sendRequest("GET", CONTENT_PATH + "?offset=" + offset, "").body());
    }
}

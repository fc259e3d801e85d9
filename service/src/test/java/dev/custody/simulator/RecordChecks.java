package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupRequest;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Checks the records of the {@link RecordAppender}s of {@code hosts}. */
record RecordChecks(Site site, Map<String, SimulatedHost> hosts) {
    void checkRecords(String diskName) {
        List<Map<Integer, Long>> acknowledgedRecords = listAppenders(SimulatedHost::listAllAppenders).stream()
                .filter(appender -> appender.getDiskName().equals(diskName))
                .map(appender -> Map.copyOf(appender.getAcknowledgedRecords()))
                .toList();
        var attachment = site.awaitReply(GROUP_NAME, new GroupRequest.Attach(diskName, null, null))
                .attachment();
        byte[] image = site.awaitReply(GROUP_NAME, new GroupRequest.Read(attachment, 0, RecordAppender.DISK_BYTES))
                .data();
        LongBuffer records = ByteBuffer.wrap(image).asLongBuffer();

        long lostCount = acknowledgedRecords.stream()
                .flatMap(values -> values.entrySet().stream())
                .filter(record -> records.get(record.getKey()) != record.getValue())
                .count();
        assertThat(lostCount).as("overwritten records on disk %s", diskName).isZero();
    }

    void checkLiveInstancesWrite() {
        for (RecordAppender appender : listAppenders(SimulatedHost::listLiveAppenders)) {
            int recordCount = appender.getAcknowledgedRecords().size();
            site.scheduler()
                    .runUntil(
                            "a record is appended to disk " + appender.getDiskName(),
                            () -> appender.getAcknowledgedRecords().size() > recordCount,
                            Site.RECOVERY_TIMEOUT);
        }
    }

    private List<RecordAppender> listAppenders(Function<SimulatedHost, List<RecordAppender>> selector) {
        return hosts.values().stream().map(selector).flatMap(List::stream).toList();
    }
}

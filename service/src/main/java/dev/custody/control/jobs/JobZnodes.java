package dev.custody.control.jobs;

import dev.custody.model.Stored;
import java.util.List;
import java.util.Locale;
import org.apache.zookeeper.data.Stat;

/**
 * The layout of jobs in ZooKeeper.
 *
 * <pre>
 * /jobs/generation       its version is the current controller generation
 * /jobs/records/ID       the definition; a version above 0 means that the job is being deleted
 * /jobs/records/ID/N     event N; creating it is the log's compare-and-set
 * /jobs/parts/UUID       the continuation of a definition that exceeds one znode
 * /jobs/unfinished/ID    exists exactly while the job has queued or running groups
 * /jobs/index/job-N      the request ID of the Nth job
 * /jobs/expired/N        a bucket of {@link ExpiredRequestIds}
 * </pre>
 */
final class JobZnodes {
    static final String GENERATION_PATH = "/jobs/generation";
    static final String RECORDS_PATH = "/jobs/records";
    static final String PARTS_PATH = "/jobs/parts";
    static final String UNFINISHED_PATH = "/jobs/unfinished";
    static final String INDEX_PATH = "/jobs/index";
    static final String INDEX_ENTRY_PREFIX = INDEX_PATH + "/job-";
    static final String EXPIRED_PATH = "/jobs/expired";
    static final List<String> ROOT_PATHS =
            List.of(GENERATION_PATH, RECORDS_PATH, PARTS_PATH, UNFINISHED_PATH, INDEX_PATH, EXPIRED_PATH);
    static final int LIVE_RECORD_VERSION = 0;
    static final byte[] NO_DATA = new byte[0];

    /** The encoded definition is {@code firstPart} followed by the data of {@code partPaths}. */
    record DefinitionHeader(
            @Stored("firstPart") byte[] firstPart,
            @Stored("partPaths") List<String> partPaths) {}

    /** The numbers of the index's entries. They have no gaps, because the oldest entry is deleted first. */
    record IndexRange(int firstNumber, int entryCount) {
        /** Listing the children could exceed 1 MB. The child version counts their creations and deletions. */
        static IndexRange deriveRange(Stat indexStat) {
            return new IndexRange(
                    (indexStat.getCversion() - indexStat.getNumChildren()) / 2, indexStat.getNumChildren());
        }
    }

    private JobZnodes() {}

    static String getRecordPath(String requestId) {
        return RECORDS_PATH + "/" + requestId;
    }

    static String getNextEventPath(Job job) {
        return getRecordPath(job.getKey()) + "/" + job.eventCount();
    }

    static String getIndexEntryPath(int jobNumber) {
        return String.format(Locale.ROOT, "%s%010d", INDEX_ENTRY_PREFIX, jobNumber);
    }
}

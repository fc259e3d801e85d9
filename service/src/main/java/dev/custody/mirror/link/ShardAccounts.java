package dev.custody.mirror.link;

import dev.custody.mirror.link.LinkMessage.CreditGrant;
import dev.custody.mirror.link.LinkMessage.DemandReport;
import dev.custody.mirror.link.LinkMessage.ResourceLoad;
import dev.custody.mirror.link.LinkMessage.ResourceStatus;
import java.util.List;
import java.util.function.Consumer;

/** The coordinator's record of one shard: its last report, and its credit in each traffic class. */
final class ShardAccounts {
    /** Several report intervals. The credit of a shard that has died or is paused returns to the others after it. */
    static final long TIMEOUT_MILLIS = 1_000;

    private final Consumer<CreditGrant> grantSender;
    private final List<CreditAccount> accounts;
    private DemandReport report;
    private long reportMillis;
    private boolean isGrantDue;

    ShardAccounts(DemandReport firstReport, Consumer<CreditGrant> grantSender) {
        this.grantSender = grantSender;
        this.accounts = firstReport.demands().stream().map(CreditAccount::new).toList();
        this.report = firstReport;
    }

    CreditAccount getAccount(TrafficClass trafficClass) {
        return accounts.get(trafficClass.getIndex());
    }

    boolean hasExpired(long nowMillis) {
        return nowMillis - reportMillis > TIMEOUT_MILLIS;
    }

    List<Long> getNodeLimitedRates() {
        return report.nodeLimitedRates();
    }

    List<ResourceLoad> getLoads() {
        return report.loads();
    }

    long getInFlightBytes() {
        return report.inFlightBytes();
    }

    long getOutstandingBytes() {
        long outstandingBytes = report.inFlightBytes();
        for (CreditAccount account : accounts) {
            outstandingBytes += account.getUnspentBytes();
        }
        return outstandingBytes;
    }

    /** Tells {@code capacity} what the shard has sent and delivered since its last report. Ignores a delayed report. */
    void applyReport(DemandReport newReport, long nowMillis, LinkCapacity capacity) {
        if (newReport.sequence() < report.sequence()) {
            return;
        }
        capacity.recordDelivery(
                nowMillis,
                newReport.deliveredBytes() - report.deliveredBytes(),
                newReport.deliveredByteMillis() - report.deliveredByteMillis());
        if (newReport.controlDelayMillis() == FlowScheduler.UNREACHABLE_MILLIS) {
            capacity.recordSilence(nowMillis);
        }
        Long latencyMillis = newReport.minLatencyMillis();
        if (latencyMillis != null) {
            capacity.recordLatency(nowMillis, latencyMillis, newReport.controlDelayMillis());
        }
        Long chunkLatencyMillis = newReport.minChunkLatencyMillis();
        if (chunkLatencyMillis != null) {
            capacity.recordChunkLatency(nowMillis, chunkLatencyMillis);
        }
        for (int classIndex = 0; classIndex < accounts.size(); classIndex++) {
            capacity.chargeTokens(
                    accounts.get(classIndex).updateDemand(newReport.demands().get(classIndex)));
        }
        report = newReport;
        reportMillis = nowMillis;
        isGrantDue = true;
    }

    void addCredit(TrafficClass trafficClass, long byteCount) {
        getAccount(trafficClass).addCredit(byteCount);
        isGrantDue = true;
    }

    void sendGrantIfDue(int chunkBytes, long criticalBytes, LinkStatus status, ResourceStatus resources) {
        if (isGrantDue) {
            isGrantDue = false;
            grantSender.accept(new CreditGrant(
                    accounts.stream().map(CreditAccount::getLimitBytes).toList(),
                    chunkBytes,
                    criticalBytes,
                    status,
                    selectRelevant(resources)));
        }
    }

    /** Keeps a grant small in a large region. */
    private ResourceStatus selectRelevant(ResourceStatus resources) {
        return new ResourceStatus(
                resources.bottlenecks().stream()
                        .filter(bottleneck -> report.loads().stream()
                                .anyMatch(load -> load.resource().equals(bottleneck.resource())))
                        .toList(),
                getAccount(TrafficClass.BACKGROUND).getUnsentBytes() > 0 ? resources.reservedResources() : List.of());
    }
}

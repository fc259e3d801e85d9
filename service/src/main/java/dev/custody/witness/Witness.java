package dev.custody.witness;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The decisions of one run of the witness. It cannot tell a current disk from an old one, so it grants nothing until both
 * regions have sent a copy of the record that they stored after this run began. Not thread-safe.
 */
public final class Witness {
    /** After a longer gap in a region's requests, the witness itself may have been paused or cut off. */
    private static final long MAX_REQUEST_GAP_MILLIS = 4_000;

    /** What this run knows of one region, under the record's settings. */
    private static final class Contact {
        @Nullable
        Long lastRequestMillis;

        /** The start of the latest series of requests without a gap. */
        long seriesStartMillis;

        boolean hasSentCopy;

        /** Until its first lease from this run, the region could not take over, however long its peer wrote. */
        @Nullable
        Long firstGrantMillis;

        /** Whether this run has revoked the region, and has granted it no lease since. */
        boolean isRevoked;

        void recordRequest(long nowMillis) {
            if (lastRequestMillis == null || nowMillis - lastRequestMillis > MAX_REQUEST_GAP_MILLIS) {
                seriesStartMillis = nowMillis;
            }
            lastRequestMillis = nowMillis;
        }
    }

    private final Set<String> regions;
    private final long bootId;
    private final Consumer<WitnessRecord> saveRecord;
    private final Map<String, Contact> contacts = new HashMap<>();
    private WitnessRecord record;

    /** {@code bootId} is random and not 0. {@code saveRecord} returns once the record is durable, or its write has failed. */
    public Witness(List<String> regions, long bootId, WitnessRecord savedRecord, Consumer<WitnessRecord> saveRecord) {
        this.regions = Set.copyOf(regions);
        this.bootId = bootId;
        this.record = savedRecord;
        this.saveRecord = saveRecord;
    }

    public WitnessReply handleRequest(WitnessRequest request, long nowMillis) {
        String refusal = findRefusal(request);
        if (refusal != null) {
            return new WitnessReply(bootId, record, false, false, refusal, null);
        }
        RegionWitness stored = request.stored();
        if (stored.getSettingsVersion() > record.settingsVersion()) {
            contacts.clear();
        }
        updateRecord(record.mergeWith(stored.record()));
        Contact sender = contacts.computeIfAbsent(request.region(), _ -> new Contact());
        Contact peer = contacts.computeIfAbsent(request.peerRegion(), _ -> new Contact());
        sender.recordRequest(nowMillis);
        sender.hasSentCopy |= stored.bootId() == bootId;
        if (!sender.hasSentCopy || !(peer.hasSentCopy || stored.resetBootId() == bootId)) {
            return new WitnessReply(bootId, record, false, false, null, null);
        }
        sender.isRevoked = false;
        long firstGrantMillis = Objects.requireNonNullElse(sender.firstGrantMillis, nowMillis);
        sender.firstGrantMillis = firstGrantMillis;
        if (showsLinkHasReturned(request)) {
            updateRecord(record.clearRevokedRegion());
        }
        if (needsRevocation(request, peer)
                && !request.region().equals(record.revokedRegion())
                && measureSilenceMillis(peer, sender, nowMillis) >= Leases.GRANTOR_MILLIS) {
            updateRecord(record.revokeRegion(request.peerRegion()));
            peer.isRevoked = true;
        }
        boolean isRevocationStored =
                stored.record().getRevocation(request.peerRegion()) == record.getRevocation(request.peerRegion());
        return new WitnessReply(
                bootId,
                record,
                true,
                peer.isRevoked && isRevocationStored,
                null,
                request.asksPeerSilence() != null
                        ? Math.min(measureSilenceMillis(peer, sender, nowMillis), nowMillis - firstGrantMillis)
                        : null);
    }

    private @Nullable String findRefusal(WitnessRequest request) {
        if (request.region().equals(request.peerRegion())
                || !regions.containsAll(List.of(request.region(), request.peerRegion()))) {
            return "the witness serves regions=%s, not %s and %s"
                    .formatted(regions.stream().sorted().toList(), request.region(), request.peerRegion());
        }
        if (request.stored().getSettingsVersion() < record.settingsVersion()) {
            return "the region has settings_version=%d, and the witness has %d; repeat custody region pair --witness"
                    .formatted(request.stored().getSettingsVersion(), record.settingsVersion());
        }
        return null;
    }

    /** The revoked region may reach the witness only after its peer is lost, so the peer's word counts too, once it needs no revocation. */
    private boolean showsLinkHasReturned(WitnessRequest request) {
        return request.reachesPeer()
                && record.revokedRegion() != null
                && (request.region().equals(record.revokedRegion()) || request.waivedRevocation() == null);
    }

    private boolean needsRevocation(WitnessRequest request, Contact peer) {
        Long waived = request.waivedRevocation();
        return waived != null && (!peer.isRevoked || record.getRevocation(request.peerRegion()) <= waived);
    }

    /** Only the time in which the sender was heard counts. That also outlasts any lease of an earlier run. */
    private static long measureSilenceMillis(Contact peer, Contact sender, long nowMillis) {
        Long peerMillis = peer.lastRequestMillis;
        return nowMillis
                - (peerMillis == null ? sender.seriesStartMillis : Math.max(peerMillis, sender.seriesStartMillis));
    }

    private void updateRecord(WitnessRecord newRecord) {
        if (!newRecord.equals(record)) {
            saveRecord.accept(newRecord);
            record = newRecord;
        }
    }
}

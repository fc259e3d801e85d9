package dev.custody.group.delta;

import dev.custody.mirror.link.FlowScheduler;
import dev.custody.mirror.link.LinkStatus;
import dev.custody.mirror.link.Precedence;
import dev.custody.model.Blocks;
import dev.custody.runtime.EventLoop;
import dev.custody.runtime.flow.IntakeCredit;
import dev.custody.runtime.flow.WaitTimes;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.Layers;
import dev.custody.transport.Network;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/** Starts one shard's transfers under the region's link schedule, and holds what they share. */
public final class TransferScheduler {
    /** Enough parallel reads for a cold disk, and few enough that a slow one does not hold up the region's window. */
    static final int MAX_PENDING_CHUNK_COUNT = 16;

    private final EventLoop loop;
    private final Network link;
    private final FlowScheduler flowScheduler;
    private final IntakeCredit intake;
    private final TransferOptions options;
    private final ChunkCompressor compressor;
    private final EncodingBudget encodingBudget;
    private final FingerprintTable fingerprintTable;
    private final StagingBudget stagingBudget;
    private final WaitTimes waitTimes = new WaitTimes();
    private final Map<String, PeerPath> paths = new HashMap<>();

    /** The chunks that are being read or compressed. */
    private int pendingChunkCount;

    public TransferScheduler(
            EventLoop loop,
            Network link,
            FlowScheduler flowScheduler,
            IntakeCredit intake,
            TransferOptions options,
            EncoderResources encoder) {
        this.intake = intake;
        this.loop = loop;
        this.link = link;
        this.flowScheduler = flowScheduler;
        this.options = options;
        this.compressor = new ChunkCompressor(loop, encoder.threadCount());
        this.fingerprintTable = new FingerprintTable(encoder.fingerprintSlotCount());
        this.encodingBudget = new EncodingBudget(
                loop,
                () -> options.assumesSaturatedLink()
                        || flowScheduler.getLinkStatus().saturated(),
                flowScheduler::getCeilingBytesPerSecond);
        this.stagingBudget = new StagingBudget(options.maxUnloggedBytes());
    }

    /**
     * Queues a transfer that resumes at {@code startAddress}. It passes corrupt data to {@code onCorruption}, which
     * returns whether a repair is expected, and reads it again later.
     */
    public DeltaTransfer startTransfer(
            DeltaTransfer.Plan plan,
            long startAddress,
            Precedence precedence,
            Layers layers,
            Predicate<CorruptDataException> onCorruption) {
        DeltaTransfer transfer = new DeltaTransfer(plan, startAddress, precedence, layers, onCorruption, this);
        flowScheduler.addFlow(transfer);
        return transfer;
    }

    /** The status is current while this shard has transfers. */
    public LinkStatus getLinkStatus() {
        return flowScheduler.getLinkStatus();
    }

    public boolean hasTransfers() {
        return flowScheduler.hasFlows();
    }

    /** See {@link FlowScheduler#setControlDelayMillis}. */
    public void setControlDelayMillis(long delayMillis) {
        flowScheduler.setControlDelayMillis(delayMillis);
    }

    /** Asks the coordinator for the status, which a shard without transfers does not get otherwise. */
    public void refreshLinkStatus() {
        flowScheduler.handleFlowChange();
    }

    public long getCeilingBytesPerSecond() {
        return flowScheduler.getCeilingBytesPerSecond();
    }

    /** Returns the wait times of the chunks that the shard sends and receives. */
    public WaitTimes getWaitTimes() {
        return waitTimes;
    }

    EventLoop getLoop() {
        return loop;
    }

    public Network getLink() {
        return link;
    }

    FlowScheduler getFlowScheduler() {
        return flowScheduler;
    }

    int getMaxChunkBlockCount() {
        return options.maxChunkBlockCount();
    }

    /** Returns what the shard's incoming transfers share. */
    public StagingBudget getStagingBudget() {
        return stagingBudget;
    }

    public IntakeCredit getIntake() {
        return intake;
    }

    /** A chunk of up to this size needs no credit, and travels inside its log entry. */
    int getMaxInlineBytes() {
        return options.maxChunkBlockCount() * Blocks.BLOCK_BYTES / 128;
    }

    long getMinBypassBytes() {
        return options.minBypassBytes();
    }

    /** A delta that the standby can stage at once would end before connections to its followers have left slow start. */
    long getMinSharingBytes() {
        return options.maxUnloggedBytes();
    }

    PeerPath getPath(String peerNode) {
        return paths.computeIfAbsent(peerNode, name -> new PeerPath(link, name, options.bytesPerStripe()));
    }

    ChunkCompressor getCompressor() {
        return compressor;
    }

    EncodingBudget getEncodingBudget() {
        return encodingBudget;
    }

    FingerprintTable getFingerprintTable() {
        return fingerprintTable;
    }

    boolean canStartChunk() {
        return pendingChunkCount < MAX_PENDING_CHUNK_COUNT;
    }

    void addPendingChunks(int chunkCount) {
        pendingChunkCount += chunkCount;
    }
}

package dev.custody.control;

import static dev.custody.control.Znodes.CBOR;

import dev.custody.witness.RegionWitness;
import dev.custody.witness.WitnessStore;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/** Keeps the {@link RegionWitness} in one znode, which the first change creates. */
record ZooKeeperWitnessStore(
        CuratorFramework curator,
        ZnodeCache<RegionWitness> cache,
        BooleanSupplier quorumCheck,
        IntSupplier workingNodeCounter)
        implements WitnessStore {
    private static final String NAME = "state";
    private static final String PATH = Znodes.WITNESS + "/" + NAME;

    @Override
    public RegionWitness getEntry() {
        return cache.getValues().getOrDefault(NAME, RegionWitness.NONE);
    }

    @Override
    public boolean hasQuorum() {
        return quorumCheck.getAsBoolean();
    }

    @Override
    public int countWorkingNodes() {
        return workingNodeCounter.getAsInt();
    }

    @Override
    public boolean tryUpdateEntry(UnaryOperator<RegionWitness> update) {
        try {
            updateEntry(update, () -> null);
            return true;
        } catch (RegionException unavailable) {
            return false;
        }
    }

    void updateEntry(UnaryOperator<RegionWitness> update, Supplier<@Nullable Integer> checkChange) {
        if (!cache.getValues().containsKey(NAME)) {
            StoreClient.tryWrite(() -> curator.create().forPath(PATH, CBOR.encode(RegionWitness.NONE)));
        }
        while (!tryWriteEntry(update, checkChange)) {
            StoreClient.awaitResult(cache.synchronizeValues());
        }
        StoreClient.awaitResult(cache.synchronizeValues());
    }

    private boolean tryWriteEntry(UnaryOperator<RegionWitness> update, Supplier<@Nullable Integer> checkChange) {
        Stat stat = new Stat();
        RegionWitness current = CBOR.decode(
                StoreClient.callStore(
                        () -> curator.getData().storingStatIn(stat).forPath(PATH)),
                RegionWitness.class);
        RegionWitness updated = update.apply(current);
        return updated.equals(current)
                || new ZooKeeperChangeRequestCounter(curator)
                        .tryWrite(
                                checkChange,
                                () -> curator.transactionOp()
                                        .setData()
                                        .withVersion(stat.getVersion())
                                        .forPath(PATH, CBOR.encode(updated)));
    }
}

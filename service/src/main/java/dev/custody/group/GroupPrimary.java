package dev.custody.group;

import dev.custody.custody.RegionCustody;
import dev.custody.group.GroupMessage.Call;
import dev.custody.mirror.Layout;
import dev.custody.mirror.SnapshotChain.Retained;
import dev.custody.model.NodeId;
import dev.custody.replication.ReplicatedLog;
import java.util.function.Consumer;

/** A group's primary for one term: routes requests, peer messages, commits and time to its parts. */
final class GroupPrimary {
    private final PrimaryContext context;
    private final DiskReader reader;
    private final DiskWriter writer;
    private final GroupMirror mirror;
    private final LagControl lag;
    private final ServerControl servers;
    private final CustodyCommands commands;
    private final SpecChanges specs;
    private final Divergence divergence;
    private final SnapshotDigests digests;

    private final RunningCalls runningCalls = new RunningCalls();

    GroupPrimary(PrimaryContext context, WriteTimes writeTimes) {
        this.context = context;
        this.reader = new DiskReader(context);
        this.mirror = new GroupMirror(context, writeTimes);
        this.lag = new LagControl(context, mirror);
        this.writer = new DiskWriter(context, lag);
        this.servers = new ServerControl(context);
        this.commands = new CustodyCommands(context, mirror, servers);
        this.specs = new SpecChanges(context);
        this.divergence = new Divergence(context);
        this.digests = new SnapshotDigests(context);
    }

    GroupMirror getMirror() {
        return mirror;
    }

    long getReservedBytes() {
        return commands.getReservedBytes();
    }

    void handleCall(NodeId caller, Call call) {
        if (!runningCalls.addCall(caller, call)) {
            return;
        }
        Consumer<GroupMessage> finish = message -> {
            runningCalls.removeCall(caller, call);
            context.getShard().context().regionNetwork().send(caller.name(), message);
        };
        Runnable retryLater = () -> finish.accept(new GroupMessage.RetryLater(call.callId()));
        if (runningCalls.exceedsLimit(call.request())) {
            retryLater.run();
            return;
        }
        Consumer<GroupReply> respond = reply -> {
            if (reply.error() == DiskError.CORRUPT_DATA && context.isRepairExpected()) {
                retryLater.run();
            } else {
                finish.accept(new GroupMessage.Response(call.callId(), reply));
            }
        };
        ReplicatedLog log = context.getLog();
        switch (call.request()) {
            case GroupRequest.Write write -> writer.write(write, respond, retryLater);
            case GroupRequest.OpenWriter open -> writer.openWriter(open, respond);
            case GroupRequest.Attach attach -> log.runUnderLease(() -> respond.accept(reader.attach(attach)));
            case GroupRequest.Read read -> log.runUnderLease(() -> respond.accept(reader.read(read)));
            case GroupRequest.ListAllocation list ->
                log.runUnderLease(() -> respond.accept(reader.listAllocation(list)));
            case GroupRequest.ReadAllocated read -> log.runUnderLease(() -> respond.accept(reader.readAllocated(read)));
            case GroupRequest.GetStatus _ -> log.runUnderLease(() -> respond.accept(buildStatus()));
            case GroupRequest.ApplySpec apply -> specs.applySpec(apply, respond);
            case GroupRequest.AbortAttempt abort -> commands.abortAttempt(abort, respond);
            case GroupRequest.DiffWithFork _ -> divergence.diffWithFork(respond);
            case GroupRequest.PinSnapshot pin -> digests.pinSnapshot(pin, respond);
            case GroupRequest.DigestRange range -> digests.digestRange(range, respond);
            case GroupRequest.TakeOver takeOver -> commands.takeOver(takeOver, respond);
            case GroupRequest.Release release -> commands.release(release, respond);
            case GroupRequest.StandDown standDown -> commands.standDown(standDown, respond);
        }
    }

    /** Called inside replication's apply, so it only notes the commit; the reaction runs as a task of its own. */
    void handleCommit(GroupCommand command) {
        if (command instanceof GroupCommand.WriteBlocks) {
            writer.handleWriteCommit();

            return;
        }
        mirror.getSender().dropOutdatedTransfer();
        context.getLoop().execute(() -> {
            if (context.getShard().primaries().get(context.getGroupId()) == this) {
                advance(context.getLoop().getMonotonicMillis());
            }
        });
    }

    /** Does whatever the committed state and the time call for. A new primary resumes unfinished work through it. */
    void advance(long nowMillis) {
        mirror.advance(nowMillis);
        lag.advance(nowMillis);
        servers.advance(nowMillis, mirror.isPeerReachable());
        commands.advance();
        divergence.compareNewBackups();
        digests.releaseIdlePins(nowMillis);
    }

    void stop() {
        context.stop();
        mirror.stop();
        servers.stop();
    }

    private GroupReply.Status buildStatus() {
        GroupState state = context.getCommitted();
        RegionCustody custody = state.getCustody();
        Layout layout = state.getChain().getLayout();
        Retained fork = custody.current().isStandby() ? null : state.findLikelyFork();
        return new GroupReply.Status(
                context.getGroupName(),
                context.getLog().getTerm(),
                layout == null ? null : layout.spec(),
                custody.current().state(),
                custody.current().epoch(),
                custody.splitBrainRisk(),
                mirror.computeProtection(),
                mirror.computeLagSeconds(),
                mirror.computeAgeSeconds(),
                divergence.countDivergedBytes(),
                fork == null ? null : fork.snapshot().id(),
                mirror.describePeer(),
                mirror.getSender().getRemainingBytes(),
                context.getShard().context().servers().listRunningServers(context.getGroupId()),
                divergence.listBackups(),
                state.listHistory());
    }
}

package dev.custody.group;

import dev.custody.custody.RegionCustody;
import dev.custody.group.GroupMessage.Call;
import dev.custody.mirror.Layout;
import dev.custody.model.NodeId;
import dev.custody.replication.ReplicatedLog;
import dev.custody.transport.Network;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/** A group's primary for one term: routes requests, peer messages, commits and time to its parts. */
final class GroupPrimary {
    private record CallKey(NodeId caller, long callId) {}

    private final PrimaryContext context;
    private final DiskReader reader;
    private final DiskWriter writer;
    private final GroupMirror mirror;
    private final ServerControl servers;
    private final CustodyCommands commands;
    private final SpecChanges specs;
    private final Divergence divergence;

    /** Calls that take long, so that a resent copy joins the original instead of starting again. */
    private final Set<CallKey> runningCalls = new HashSet<>();

    GroupPrimary(PrimaryContext context) {
        this.context = context;
        this.reader = new DiskReader(context);
        this.writer = new DiskWriter(context);
        this.mirror = new GroupMirror(context);
        this.servers = new ServerControl(context);
        this.commands = new CustodyCommands(context, mirror, servers);
        this.specs = new SpecChanges(context);
        this.divergence = new Divergence(context);
    }

    GroupMirror getMirror() {
        return mirror;
    }

    long getReservedBytes() {
        return commands.getReservedBytes();
    }

    void handleCall(NodeId caller, Call call) {
        Network network = context.getShard().context().regionNetwork();
        Runnable retryLater = () -> network.send(caller.name(), new GroupMessage.RetryLater(call.callId()));
        Consumer<GroupReply> respond = reply -> {
            if (reply.error() == DiskError.CORRUPT_DATA && context.isHandingOver()) {
                retryLater.run();
            } else {
                network.send(caller.name(), new GroupMessage.Response(call.callId(), reply));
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
            case GroupRequest.DiffWithFork _ -> runOnce(caller, call, respond, divergence::diffWithFork);
            case GroupRequest.TakeOver takeOver ->
                runOnce(caller, call, respond, once -> commands.takeOver(takeOver, once));
            case GroupRequest.Release release ->
                runOnce(caller, call, respond, once -> commands.release(release, once));
            case GroupRequest.StandDown standDown ->
                runOnce(caller, call, respond, once -> commands.standDown(standDown, once));
        }
    }

    /** Called inside replication's apply, so it only notes the commit; the reaction runs as a task of its own. */
    void handleCommit(GroupCommand command) {
        if (command instanceof GroupCommand.WriteBlocks) {
            writer.handleWriteCommit();
            mirror.handleWriteCommit();
            return;
        }
        mirror.dropOutdatedTransfer();
        context.getLoop().execute(() -> {
            if (context.getShard().primaries().get(context.getGroupId()) == this) {
                advance(context.getLoop().getMonotonicMillis());
            }
        });
    }

    /** Does whatever the committed state and the time call for. A new primary resumes unfinished work through it. */
    void advance(long nowMillis) {
        mirror.advance(nowMillis);
        servers.advance(nowMillis, mirror.isPeerReachable());
        commands.advance();
        divergence.compareNewBackups();
    }

    void stop() {
        context.stop();
        mirror.stop();
        servers.stop();
    }

    private void runOnce(
            NodeId caller, Call call, Consumer<GroupReply> respond, Consumer<Consumer<GroupReply>> operation) {
        CallKey key = new CallKey(caller, call.callId());
        if (runningCalls.add(key)) {
            operation.accept(reply -> {
                runningCalls.remove(key);
                respond.accept(reply);
            });
        }
    }

    private GroupReply.Status buildStatus() {
        GroupState state = context.getCommitted();
        RegionCustody custody = state.getCustody();
        Layout layout = state.getChain().getLayout();
        boolean isStandby = custody.current().isStandby();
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
                isStandby ? null : state.findLikelyFork().snapshot().id(),
                mirror.describePeer(),
                mirror.getRemainingBytes(),
                context.getShard().context().servers().listRunningServers(context.getGroupId()),
                divergence.listBackups(),
                state.listHistory());
    }
}

package dev.custody.replication;

import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.replication.ReplicationMessage.CopyAnswer;
import dev.custody.replication.ReplicationMessage.CopyQuery;
import dev.custody.replication.ReplicationMessage.LogReport;
import dev.custody.runtime.CoalescedTask;
import dev.custody.runtime.EventLoop;
import dev.custody.transport.Network;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Asks nodes what they hold of a group, whether or not its placement names them. Each query covers many groups. */
final class CopySurveys {
    private static final Duration COLLECTION_TIMEOUT = Duration.ofSeconds(5);

    /** One group's question, which is repeated until it is closed. */
    final class Survey {
        private final Placement placement;
        private final Supplier<Collection<String>> nodeNames;
        private final Consumer<Survey> reportListener;
        private final long firstSequence = lastSequence + 1;
        private final Map<String, CopyReport> reports = new TreeMap<>();

        private Survey(Placement placement, Supplier<Collection<String>> nodeNames, Consumer<Survey> reportListener) {
            this.placement = placement;
            this.nodeNames = nodeNames;
            this.reportListener = reportListener;
        }

        /** Each report was made after the survey began, by a node that had seen its placement. */
        Map<String, CopyReport> getReports() {
            return reports;
        }

        boolean isComplete() {
            return reports.keySet().containsAll(nodeNames.get());
        }

        void close() {
            surveys.remove(this);
        }
    }

    private final EventLoop loop;
    private final Network network;
    private final Function<UUID, @Nullable LogReport> describeCopy;
    private final CoalescedTask queryTask;
    private final Set<Survey> surveys = new LinkedHashSet<>();
    private long lastSequence;

    /** {@code describeCopy} returns null for a group whose placement this node has not seen, and while its disk hangs. */
    CopySurveys(EventLoop loop, Network network, Function<UUID, @Nullable LogReport> describeCopy) {
        this.loop = loop;
        this.network = network;
        this.describeCopy = describeCopy;
        queryTask = new CoalescedTask(loop, this::sendQueries);
    }

    Survey openSurvey(Placement placement, Supplier<Collection<String>> nodeNames, Consumer<Survey> reportListener) {
        var survey = new Survey(placement, nodeNames, reportListener);
        surveys.add(survey);
        queryTask.scheduleRun();
        return survey;
    }

    CompletableFuture<Map<String, CopyReport>> collectReports(Placement placement, List<String> nodeNames) {
        var result = new CompletableFuture<Map<String, CopyReport>>();
        Consumer<Survey> endSurvey = survey -> {
            survey.close();
            result.complete(Map.copyOf(survey.reports));
        };
        Survey opened = openSurvey(placement, () -> nodeNames, survey -> {
            if (survey.isComplete()) {
                endSurvey.accept(survey);
            }
        });
        loop.schedule(nodeNames.isEmpty() ? Duration.ZERO : COLLECTION_TIMEOUT, () -> endSurvey.accept(opened));
        return result;
    }

    void sendQueries() {
        Map<String, Set<UUID>> groupIdsByNode = new TreeMap<>();
        for (Survey survey : surveys) {
            survey.nodeNames.get().stream()
                    .filter(name -> !survey.reports.containsKey(name))
                    .forEach(name -> groupIdsByNode
                            .computeIfAbsent(name, _ -> new LinkedHashSet<>())
                            .add(survey.placement.groupId()));
        }
        groupIdsByNode.forEach((nodeName, groupIds) -> {
            var query = new CopyQuery(++lastSequence, List.copyOf(groupIds));
            NodeId localNode = network.getLocalNode();
            if (nodeName.equals(localNode.name())) {
                receiveAnswer(localNode, createAnswer(localNode, query));
            } else {
                network.send(nodeName, query);
            }
        });
    }

    void answerQuery(NodeId sender, CopyQuery query) {
        network.send(sender.name(), createAnswer(sender, query));
    }

    void receiveAnswer(NodeId sender, CopyAnswer answer) {
        if (answer.requesterBootId() != network.getLocalNode().bootId()) {
            return;
        }
        Map<UUID, LogReport> reports = new LinkedHashMap<>();
        answer.reports().forEach(report -> reports.put(report.groupId(), report));
        for (Survey survey : List.copyOf(surveys)) {
            LogReport report = reports.get(survey.placement.groupId());
            if (report != null
                    && answer.sequence() >= survey.firstSequence
                    && report.placementVersion() >= survey.placement.version()) {
                survey.reports.put(sender.name(), new CopyReport(sender, report));
                survey.reportListener.accept(survey);
            }
        }
    }

    private CopyAnswer createAnswer(NodeId requester, CopyQuery query) {
        List<LogReport> reports = query.groupIds().stream()
                .<LogReport>mapMulti((groupId, addReport) -> {
                    LogReport report = describeCopy.apply(groupId);
                    if (report != null) {
                        addReport.accept(report);
                    }
                })
                .toList();
        return new CopyAnswer(requester.bootId(), query.sequence(), reports);
    }
}

package dev.custody.group.state;

import dev.custody.model.Stored;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The IP addresses of the peer's clients of {@code GROUP/DISK}, while it has their entries. One address may lead to both regions.
 *
 * @param fenced those whose clients have cached other content than this region's
 * @param admitted those that would be fenced, but which an operator has cleared, or from which a client of this region may reconnect
 */
public record PeerHosts(
        @Stored("all") List<String> all,
        @Stored("fenced") List<String> fenced,
        @Stored("admitted") List<String> admitted) {
    static final PeerHosts NONE = new PeerHosts(List.of(), List.of(), List.of());

    /** Returns the state after a report of {@code hosts}. {@code ownHosts} are those of this region's clients that may still be running. */
    public PeerHosts applyReport(List<String> hosts, Predicate<String> hasOtherContent, List<String> ownHosts) {
        Predicate<String> isAdmitted =
                host -> admitted.contains(host) || (!fenced.contains(host) && ownHosts.contains(host));
        return new PeerHosts(
                hosts,
                hosts.stream().filter(hasOtherContent.and(isAdmitted.negate())).toList(),
                hosts.stream().filter(hasOtherContent.and(isAdmitted)).toList());
    }

    PeerHosts fenceAll() {
        return new PeerHosts(all, all, List.of());
    }

    PeerHosts admitAll() {
        return new PeerHosts(all, List.of(), all);
    }

    PeerHosts admitFenced() {
        return new PeerHosts(
                all,
                List.of(),
                Stream.concat(admitted.stream(), fenced.stream()).sorted().toList());
    }
}

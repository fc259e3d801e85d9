package dev.custody.control.ensemble;

import static dev.custody.control.ensemble.MemberReport.PROTOCOL_VERSION;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.control.ensemble.MemberReport.Phase;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdmissionTest {
    /**
     * A member is down (-), serving (S), synchronizing (Y), or electing with the given zxid. It may also have another region's
     * data (F), be new (N), or run release 0.2.0 and serve (s) or elect (e).
     */
    @ParameterizedTest
    @CsvSource(textBlock = """
            # states, excluded member, expected
            5 S S,     , Join
            5 S Y,     , Wait
            5 9 -,     , Wait
            5 9 Y,     , Wait
            5 9 0,     , Elect
            N N N,     , Bootstrap
            N N -,     , Wait
            N N 0,     , Wait
            0 0 0,     , Wait
            0 0 -,     , Wait
            9 0 0,     , Wait
            5 9 -,   m2, Recover
            0 9 -,   m2, Recover
            5 - -,   m2, Wait
            5 S S - -, , Wait
            5 S S S -, , Join
            5 9 9 9 -, , Elect
            5 9 9 0 -, , Elect
            5 9 0 0 -, , Wait
            0 0 0 0 -, , Wait
            5 9 9 - -, , Wait
            5 9 9 Y -, , Wait
            5 9 0 0 -, m4, Recover
            5 9 9 0 0, , Elect
            5 9 0 0 0, , Wait
            5 9 9 - -, m4, Wait
            5 s s,     , Wait
            5 9 e,     , Wait
            5 9 F,     , Wait
            5 F -,   m2, Wait
            5 9 9 9 F, , Wait
            5 S S S F, , Join
            """)
    void admitsOnlyToRunningQuorumOrAfterSufficientComparison(String states, String excludedMember, String expected) {
        String[] memberStates = states.split(" ", -1);
        Ensemble ensemble = new Ensemble(
                "north",
                IntStream.range(0, memberStates.length)
                        .mapToObj(index -> new ZooKeeperMember("m" + index, "127.0.0.1", 1, 2, 3, 4))
                        .toList());
        List<String> excluded = excludedMember == null ? null : List.of(excludedMember);
        List<MemberReport> reports = new ArrayList<>();
        for (int index = 0; index < memberStates.length; index++) {
            String name = "m" + index;
            switch (memberStates[index]) {
                case "-" -> {}
                case "S" ->
                    reports.add(new MemberReport(
                            ensemble, name, Phase.SERVING, null, null, null, PROTOCOL_VERSION, List.of()));
                case "Y" ->
                    reports.add(new MemberReport(
                            ensemble, name, Phase.SYNCHRONIZING, null, null, null, PROTOCOL_VERSION, List.of()));
                case "s" ->
                    reports.add(new MemberReport(ensemble, name, Phase.SERVING, null, null, null, 0, List.of()));
                case "e" ->
                    reports.add(new MemberReport(
                            ensemble, name, Phase.ELECTING, new History(1, 9), null, null, 0, List.of()));
                case "N" ->
                    reports.add(new MemberReport(
                            ensemble, name, Phase.ELECTING, History.NONE, null, null, PROTOCOL_VERSION, List.of()));
                case "F" ->
                    reports.add(new MemberReport(
                            ensemble,
                            name,
                            Phase.ELECTING,
                            new History(7, 9),
                            null,
                            new UUID(0, 2),
                            PROTOCOL_VERSION,
                            List.of()));
                default -> {
                    History history = new History(1, Long.parseLong(memberStates[index]));
                    reports.add(new MemberReport(
                            ensemble,
                            name,
                            Phase.ELECTING,
                            history,
                            excluded == null ? null : new MemberReport.Recovery(excluded),
                            new UUID(0, 1),
                            PROTOCOL_VERSION,
                            List.of()));
                }
            }
        }

        assertThat(Admission.decideAdmission(ensemble, reports).getClass().getSimpleName())
                .isEqualTo(expected);
    }

    /** Each history is EPOCH:COUNTER, with a last transaction of epoch 1, or - for an empty member. */
    @ParameterizedTest
    @CsvSource(textBlock = """
            # The second member has only an older snapshot left, and the third is a replacement or has lost its log too.
            1:9 2:4 -,   true
            1:9 2:4 2:2, true
            # No quorum could have elected the second member, so its epoch is damaged.
            1:9 2:4 1:8, true
            # The first member is a former leader with uncommitted transactions.
            1:9 2:4 2:4, false
            1:9 2:4 1:4, false
            # The member of the newest epoch lacks no transaction.
            1:9 2:9 -,   false
            1:9 2:9 2:4, false
            """)
    void electsNoMemberThatMayHaveLostItsLog(String histories, boolean expectsWait) {
        Ensemble ensemble = new Ensemble(
                "north",
                Stream.of("a", "b", "c")
                        .map(name -> new ZooKeeperMember(name, "127.0.0.1", 1, 2, 3, 4))
                        .toList());
        List<MemberReport> reports = new ArrayList<>();
        for (String text : histories.split(" ", -1)) {
            String[] fields = text.split(":", -1);
            History history = text.equals("-")
                    ? History.NONE
                    : new History(Long.parseLong(fields[0]), ZxidUtils.makeZxid(1, Long.parseLong(fields[1])));
            String name = ensemble.listNames().get(reports.size());
            reports.add(
                    new MemberReport(ensemble, name, Phase.ELECTING, history, null, null, PROTOCOL_VERSION, List.of()));
        }

        Admission admission = Admission.decideAdmission(ensemble, reports);

        if (expectsWait) {
            assertThat(admission.findWaitReason()).contains("may have lost its log", "custody region recover");
            assertThat(RecoveryPlan.planRecovery(ensemble, reports, List.of(), "")
                            .message())
                    .contains("from the configuration on a");
        } else {
            assertThat(admission).isEqualTo(new Admission.Elect(reports.get(1).history()));
        }
    }

    @ParameterizedTest
    @CsvSource({"true, Wait", "false, Elect"})
    void countsNoMemberThatHasLostSyncedTransactions(boolean isTruncated, String expected) {
        Ensemble ensemble = new Ensemble(
                "north",
                Stream.of("a", "b", "c")
                        .map(name -> new ZooKeeperMember(name, "127.0.0.1", 1, 2, 3, 4))
                        .toList());
        List<History> histories = List.of(
                new History(1, 9), new History(1, 4, List.of(), isTruncated, List.of(), List.of()), History.NONE);
        List<MemberReport> reports = IntStream.range(0, 3)
                .mapToObj(index -> new MemberReport(
                        ensemble,
                        ensemble.listNames().get(index),
                        Phase.ELECTING,
                        histories.get(index),
                        null,
                        null,
                        PROTOCOL_VERSION,
                        List.of()))
                .toList();

        assertThat(Admission.decideAdmission(ensemble, reports).getClass().getSimpleName())
                .isEqualTo(expected);
    }

    @Test
    void takesLostLogForNoIndependentRecovery() {
        Ensemble ensemble = new Ensemble(
                "north",
                Stream.of("a", "b", "c")
                        .map(name -> new ZooKeeperMember(name, "127.0.0.1", 1, 2, 3, 4))
                        .toList());
        List<MemberReport> reports = List.of(
                new MemberReport(
                        ensemble,
                        "a",
                        Phase.ELECTING,
                        new History(65_537, 0x1_0001_0000_0009L, List.of("id")),
                        null,
                        null,
                        PROTOCOL_VERSION,
                        List.of()),
                new MemberReport(
                        ensemble,
                        "b",
                        Phase.ELECTING,
                        new History(65_538, 0),
                        null,
                        null,
                        PROTOCOL_VERSION,
                        List.of()));

        assertThat(RecoveryPlan.planRecovery(ensemble, reports, List.of(), "").message())
                .contains("from the configuration on a");
        assertThat(Admission.decideAdmission(ensemble, reports).findWaitReason())
                .startsWith("waiting for members [c]");
    }
}

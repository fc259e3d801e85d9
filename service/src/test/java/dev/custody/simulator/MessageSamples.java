package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.transport.Message;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Captures real messages from simulator runs. */
public final class MessageSamples {
    private static final int MAX_SEED_COUNT = 50;
    private static final Pattern RECORD_NAME = Pattern.compile("\\b[A-Z]\\w+(?=\\[)");

    private final Map<String, Message> samples = new TreeMap<>();
    private final Set<String> missingRecordNames = new TreeSet<>();

    private MessageSamples() {}

    /**
     * Returns the first message of each combination of records, by their names. It runs seeds until every record that
     * {@code sealedTypes} permit has occurred, in a run or in {@code additionalMessages}.
     */
    public static Map<String, Message> captureMessages(List<Class<?>> sealedTypes, List<Message> additionalMessages) {
        MessageSamples capture = new MessageSamples();
        sealedTypes.stream().flatMap(MessageSamples::listRecordNames).forEach(capture.missingRecordNames::add);
        additionalMessages.forEach(capture::addMessage);
        for (int seed = 0; seed < MAX_SEED_COUNT && !capture.missingRecordNames.isEmpty(); seed++) {
            Simulation simulation = new Simulation(seed);
            simulation.observeMessages(capture::addMessage);
            simulation.run();
        }
        assertThat(capture.missingRecordNames).as("records without a sample").isEmpty();
        return capture.samples;
    }

    private void addMessage(Message message) {
        Set<String> recordNames = RECORD_NAME
                .matcher(message.toString())
                .results()
                .map(MatchResult::group)
                .collect(Collectors.toCollection(TreeSet::new));
        samples.putIfAbsent(recordNames.toString(), message);
        missingRecordNames.removeAll(recordNames);
    }

    private static Stream<String> listRecordNames(Class<?> type) {
        return type.isSealed()
                ? Stream.of(type.getPermittedSubclasses()).flatMap(MessageSamples::listRecordNames)
                : Stream.of(type.getSimpleName());
    }
}

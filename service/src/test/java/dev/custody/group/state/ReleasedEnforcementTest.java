package dev.custody.group.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import dev.custody.model.GroupSpec;
import dev.custody.model.GroupSpec.RpoPolicy;
import dev.custody.model.SuspensionReason;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Releases before 0.4.0 stored and logged a mode of enforcement, in place of a suspension. */
final class ReleasedEnforcementTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
        # policy, isEnforcing, isStrictSuspended, isPaused, expectedReason
        ENFORCE,  true,  false, false,
        ENFORCE,  false, false, false, UPGRADE
        ENFORCE,  false, false, true,  PAUSE
        STRICT,   true,  false, false,
        STRICT,   false, false, false,
        STRICT,   false, true,  false, UPGRADE
        STRICT,   false, true,  true,  PAUSE
        """)
    void convertsStoredMode(
            RpoPolicy policy,
            boolean isEnforcing,
            boolean isStrictSuspended,
            boolean isPaused,
            SuspensionReason expectedReason)
            throws IOException {
        var mapper = new CBORMapper();
        var document = (ObjectNode) mapper.readTree(createState(policy).encode());
        document.put("enforcing", isEnforcing).put("paused", isPaused);
        document.putObject("strictPolicy").put("suspended", isStrictSuspended);

        GroupState state = GroupState.decode(mapper.writeValueAsBytes(document));

        assertThat(state.findSuspensionInEffect()).isEqualTo(expectedReason);
        assertThat(state.holdsObjective()).isEqualTo(expectedReason == null);
        assertThat(mapper.readTree(state.encode()).has("enforcing")).isFalse();
    }

    @Test
    void replaysLoggedMode() {
        GroupState state = createState(RpoPolicy.ENFORCE);

        applyCommand(state, new GroupCommand.SetEnforcement(false));
        assertThat(state.findSuspensionInEffect()).isEqualTo(SuspensionReason.UPGRADE);

        applyCommand(state, new GroupCommand.SetEnforcement(true));
        assertThat(state.holdsObjective()).isTrue();
    }

    private static GroupState createState(RpoPolicy policy) {
        var state = new GroupState();
        var spec = new GroupSpec("orders", 5, 60_000, policy, Map.of(), List.of());
        applyCommand(state, new GroupCommand.Create(spec, 1, new UUID(1, 1), 0, true, null, null));
        return state;
    }

    private static void applyCommand(GroupState state, GroupCommand command) {
        state.apply(state.getLogIndex() + 1, command, new ReleasedSealTest.IgnoringEditor());
    }
}

package dev.custody.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DependencyGraphTest {
    @Test
    void namesOnlyTheGroupsOnACycle() {
        var graph = new DependencyGraph(
                Map.of("a", List.of("b", "outside"), "b", List.of("c", "e"), "c", List.of(), "e", List.of("b")));

        assertThat(graph.computeChainLengths()).containsOnlyKeys("c");
        assertThatThrownBy(graph::checkChains).hasMessageEndingWith("cycle: b -> e -> b");
        assertThatThrownBy(new DependencyGraph(Map.of("a", List.of("a")))::checkChains)
                .hasMessageEndingWith("cycle: a -> a");
    }

    @Test
    void refusesOnlyAChainAboveTheLimit() {
        createChain(DependencyGraph.MAX_CHAIN_LENGTH).checkChains();

        assertThatThrownBy(createChain(DependencyGraph.MAX_CHAIN_LENGTH + 1)::checkChains)
                .hasMessageContaining("chain of 33 groups");
        assertThatThrownBy(createChain(40_000)::checkChains).hasMessageContaining("exceeds the limit of 32");
    }

    private static DependencyGraph createChain(int groupCount) {
        return new DependencyGraph(IntStream.range(0, groupCount)
                .boxed()
                .collect(Collectors.toMap(index -> "g" + index, index -> List.of("g" + (index - 1)))));
    }
}

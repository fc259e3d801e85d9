package dev.custody.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.cli.FakeNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;

class SupportBundleTest {
    /** Events that 0.4.0 recorded hold the values of parameters. */
    @Test
    void omitsFreeTextOfAuditEvents() throws IOException {
        var bundle = new SupportBundle();
        try (var node = new FakeNode("north")) {
            var event = Map.of("action", "change_spec", "detail", "password: secret-1", "message", "secret-2");
            node.setHandler("/v1/audit", _ -> Map.of("events", List.of(event)));
            bundle.collectFiles(
                    new ClusterClient(List.of(new ApiClient("north", List.of(node.getUrl()), FakeNode.TOKEN))));
        }

        Map<String, String> textsByName = new HashMap<>();
        try (var zip = new ZipInputStream(new ByteArrayInputStream(bundle.encodeZip()))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                textsByName.put(entry.getName(), new String(zip.readAllBytes(), UTF_8));
            }
        }
        assertThat(textsByName.get("north/audit.json")).contains("change_spec").doesNotContain("secret-");
    }
}

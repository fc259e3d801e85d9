package dev.custody.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.Health;
import dev.custody.api.model.RestartReadiness;
import java.net.http.HttpResponse;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class MonitoringRoutesTest {
    @AutoClose
    private final ApiFixture api = new ApiFixture();

    @Test
    void reportsHealthWithoutTokenWhileStarting() {
        api.authorization = null;
        api.monitor.started = false;
        assertThat(api.get("/v1/health", Health.class).healthy()).isTrue();

        api.monitor.healthy = false;
        assertThat(api.sendRequest("GET", "/v1/health", "").statusCode()).isEqualTo(503);
    }

    @Test
    void namesWhatBlocksARestart() {
        assertThat(api.get("/v1/ready/restart", RestartReadiness.class).ready()).isTrue();

        api.monitor.restartBlockers = List.of("a replica is missing");
        HttpResponse<byte[]> response = api.sendRequest("GET", "/v1/ready/restart", "");
        assertThat(response.statusCode()).isEqualTo(503);
        assertThat(response.body()).asString(UTF_8).contains("a replica is missing");
    }

    @Test
    void servesMetricsToViewerWhileStarting() {
        api.authorization = "Bearer " + ApiFixture.VIEWER_TOKEN;
        api.monitor.started = false;

        assertThat(api.sendRequest("GET", "/metrics", "").body())
                .asString(UTF_8)
                .isEqualTo(FakeMonitor.METRICS);
    }
}

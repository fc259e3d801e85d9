package dev.custody.cli.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.CallerView;
import dev.custody.api.model.LoginTokenRequest;
import dev.custody.cli.FakeNode;
import dev.custody.model.DeviceLogin;
import dev.custody.model.LoginTokens;
import dev.custody.security.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoginCommandTest {
    private static final ApiError OUTAGE = new ApiError(ApiError.Code.UNAVAILABLE, "the provider is down");

    @AutoClose
    private FakeCluster cluster;

    private Path loginFile;

    @BeforeEach
    void configureSingleSignOn(@TempDir Path directory) throws IOException {
        cluster = new FakeCluster(directory);
        loginFile = directory.resolve("login.yaml");
        Path configuration = directory.resolve("client.yaml");
        Files.writeString(
                configuration, Files.readString(configuration).replace("token_file: token", "login_file: login.yaml"));
        cluster.north.setHandler("/v1/login", _ -> new DeviceLogin("https://sso.example", "ABCD", "device", 0));
        cluster.north.setHandler("/v1/caller", _ -> new CallerView("sso:alice", Role.OPERATOR, List.of("*")));
    }

    @Test
    void pollsAgainAfterAnOutage() {
        var responses = List.of(OUTAGE, OUTAGE, new LoginTokens(FakeNode.TOKEN, null, 600, 0))
                .iterator();
        cluster.north.setHandler(LoginTokenRequest.PATH, _ -> responses.next());

        assertThat(cluster.runCommand("login").exitCode()).isZero();
    }

    @Test
    void endsWhenTheOutageLasts() {
        cluster.north.setHandler(LoginTokenRequest.PATH, _ -> OUTAGE);

        assertThat(cluster.runCommand("login").exitCode()).isNotZero();
        assertThat(loginFile).doesNotExist();
    }

    @Test
    void storesRefreshTokenOfRenewalWithoutIdToken() {
        cluster.north.setHandler(
                LoginTokenRequest.PATH,
                request -> request.body().hasNonNull("refresh_token")
                        ? new LoginTokens(null, "rotated", 0, 0)
                        : new LoginTokens(FakeNode.TOKEN, "used", 0, 0));

        assertThat(cluster.runCommand("login").exitCode()).isZero();
        assertThat(loginFile).content().contains(FakeNode.TOKEN, "rotated");
    }
}

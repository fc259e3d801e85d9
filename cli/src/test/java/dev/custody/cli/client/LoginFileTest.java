package dev.custody.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.custody.api.model.LoginTokenRequest;
import dev.custody.cli.FakeNode;
import dev.custody.model.LoginTokens;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoginFileTest {
    @Test
    void sendsNoRefreshTokenToNodeThatFailsItsProbe(@TempDir Path directory) {
        var loginFile = new LoginFile(directory.resolve("login.yaml"));
        loginFile.storeTokens(new LoginTokens("old", "first", 0, 0));
        try (var node = new FakeNode("north")) {
            node.setHandler("/v1/ready", _ -> {
                throw new IOException("no answer");
            });
            node.setHandler(LoginTokenRequest.PATH, _ -> new LoginTokens("new", "second", 600, 0));
            var endpoint = new NodeEndpoint(node.getUrl(), new RegionAccess(loginFile, null, null, null));

            assertThatIOException().isThrownBy(() -> loginFile.getToken(endpoint));

            assertThat(node.listRequests(LoginTokenRequest.PATH)).isEmpty();
        }
    }
}

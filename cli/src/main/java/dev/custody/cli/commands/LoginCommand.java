package dev.custody.cli.commands;

import dev.custody.api.model.CallerView;
import dev.custody.api.model.LoginTokenRequest;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ApiException;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.LoginFile;
import dev.custody.model.DeviceLogin;
import dev.custody.model.LoginTokens;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "login", description = "Sign in through the identity provider, for the regions that have a login_file.")
final class LoginCommand extends ClusterCommand {
    /** A minute, at the usual interval of 5 s. */
    private static final int MAX_FAILED_POLL_COUNT = 12;

    @Mixin
    private RegionFilter regionFilter;

    /** Regions that share a file need one login, through whichever answers. */
    @Override
    int runCommand(ClusterClient cluster) {
        Set<Path> signedInPaths = new HashSet<>();
        Set<Path> allPaths = new HashSet<>();
        List<CallerView> callers = new ArrayList<>();
        for (ApiClient region : regionFilter.restrictClient(cluster).listRegions()) {
            LoginFile file = region.findLoginFile();
            if (file == null || signedInPaths.contains(file.getPath())) {
                continue;
            }
            allPaths.add(file.getPath());
            try {
                callers.add(signIn(region, file));
                signedInPaths.add(file.getPath());
            } catch (ApiException exception) {
                if (!exception.isUnavailable()) {
                    throw exception;
                }
                output.printWarning(String.valueOf(exception.getMessage()));
            }
        }
        if (allPaths.isEmpty()) {
            throw new CommandException(ExitCode.USAGE, "no region of the client configuration has a login_file");
        }
        output.printResult(
                Map.of("callers", callers),
                () -> callers.stream().map(LoginCommand::formatCaller).collect(Collectors.joining("\n")));
        return signedInPaths.equals(allPaths) ? ExitCode.DONE : ExitCode.INCOMPLETE;
    }

    /** The provider ends the wait when the code expires. */
    private CallerView signIn(ApiClient region, LoginFile file) {
        DeviceLogin login = region.callOnAnyStartedNode("/v1/login", Map.of(), DeviceLogin.class);
        output.printProgress("Open %s and confirm the code %s".formatted(login.verificationUri(), login.userCode()));
        var request = new LoginTokenRequest(login.deviceCode(), null);
        Duration interval = Duration.ofSeconds(login.intervalSeconds());
        int failureCount = 0;
        while (true) {
            getDeadline().sleepFor(interval);
            try {
                LoginTokens tokens = region.callOnAnyStartedNode(LoginTokenRequest.PATH, request, LoginTokens.class);
                if (file.storeTokens(tokens)) {
                    break;
                }
                interval = interval.plusSeconds(tokens.slowDownSeconds());
                failureCount = 0;
            } catch (ApiException exception) {
                if (!exception.isUnavailable() || ++failureCount == MAX_FAILED_POLL_COUNT) {
                    throw exception;
                }
            }
        }
        return region.callOnAnyStartedNode("/v1/caller", null, CallerView.class);
    }

    private static String formatCaller(CallerView caller) {
        return "signed in as %s: %s of %s"
                .formatted(
                        caller.name(),
                        caller.role().name().toLowerCase(Locale.ROOT),
                        String.join(", ", caller.groups()));
    }
}

package dev.custody.cli.commands;

import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.Output;
import dev.custody.security.CredentialDirectory;
import dev.custody.security.CredentialRequest;
import dev.custody.security.GroupPatterns;
import dev.custody.security.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "credentials", description = "Create and rotate a CA, certificates and API tokens, in local files.")
final class CredentialCommands {
    static final class DirectoryOption {
        @Option(names = "--dir", required = true, paramLabel = "DIR", description = "Holds the CA and all it issues.")
        private Path path;

        CredentialDirectory openDirectory() {
            return new CredentialDirectory(path);
        }
    }

    static final class ValidityOption {
        private static final int MAX_DAY_COUNT = 3650;

        @Option(
                names = "--days",
                paramLabel = "COUNT",
                defaultValue = "365",
                description = "How long the certificates are valid. Default: 365.")
        private int dayCount;

        Instant computeExpiry() {
            if (dayCount < 1 || dayCount > MAX_DAY_COUNT) {
                throw new CommandException(
                        ExitCode.USAGE, "--days=%d must be between 1 and %d".formatted(dayCount, MAX_DAY_COUNT));
            }
            return Instant.now().plus(Duration.ofDays(dayCount));
        }
    }

    static final class OwnAuthorityOptions {
        @Option(names = "--root", required = true, paramLabel = "FILE", description = "Your root certificate.")
        private Path rootsFile;

        @Option(
                names = "--issuer",
                required = true,
                paramLabel = "FILE",
                description = "The certificate of the CA that signs, and any others between it and the root.")
        private Path certificateFile;

        @Option(names = "--issuer-key", required = true, paramLabel = "FILE", description = "That CA's key.")
        private Path keyFile;
    }

    static final class RequestOptions {
        private static final String NODE_SYNTAX = "REGION/NAME=HOST[,HOST]";
        private static final String CLIENT_SYNTAX = "NAME=GROUP[,GROUP]";
        private static final String TOKEN_SYNTAX = "NAME[=GROUP[,GROUP]]";
        private static final Pattern NODE = Pattern.compile("([^/=]+)/([^=]+)=(.+)");
        private static final Pattern CLIENT = Pattern.compile("([^=]+)=(.+)");

        @Option(
                names = "--node",
                paramLabel = NODE_SYNTAX,
                description = "A node, and the DNS names and IP addresses by which clients reach it.")
        private List<String> nodes = new ArrayList<>();

        @Option(
                names = "--nbd-client",
                paramLabel = CLIENT_SYNTAX,
                description = "An NBD client, and the groups that it may open. A final * matches any suffix.")
        private List<String> nbdClients = new ArrayList<>();

        @Option(
                names = "--operator",
                paramLabel = TOKEN_SYNTAX,
                description = "A token that may do everything, or everything with the listed groups.")
        private List<String> operators = new ArrayList<>();

        @Option(
                names = "--viewer",
                paramLabel = TOKEN_SYNTAX,
                description = "A token that may read status and history.")
        private List<String> viewers = new ArrayList<>();

        List<CredentialRequest> parseRequests() {
            List<CredentialRequest> requests = new ArrayList<>();
            for (String text : nodes) {
                Matcher node = matchValue(NODE, "--node", NODE_SYNTAX, text);
                requests.add(new CredentialRequest.Node(node.group(1), node.group(2), splitList(node.group(3))));
            }
            for (String text : nbdClients) {
                Matcher client = matchValue(CLIENT, "--nbd-client", CLIENT_SYNTAX, text);
                requests.add(new CredentialRequest.NbdClient(client.group(1), splitList(client.group(2))));
            }
            operators.forEach(text -> requests.add(parseToken(text, Role.OPERATOR)));
            viewers.forEach(text -> requests.add(parseToken(text, Role.VIEWER)));
            if (requests.isEmpty()) {
                throw new CommandException(
                        ExitCode.USAGE, "pass at least one of --node, --nbd-client, --operator and --viewer");
            }
            return requests;
        }

        private static CredentialRequest parseToken(String text, Role role) {
            String[] parts = text.split("=", 2);
            return new CredentialRequest.Token(
                    parts[0], role, parts.length == 1 ? null : new GroupPatterns(splitList(parts[1])));
        }

        private static Matcher matchValue(Pattern pattern, String option, String syntax, String text) {
            Matcher matcher = pattern.matcher(text);
            if (!matcher.matches()) {
                throw new CommandException(ExitCode.USAGE, "%s \"%s\": expected %s".formatted(option, text, syntax));
            }
            return matcher;
        }

        private static List<String> splitList(String text) {
            return Stream.of(text.split(",", -1)).map(String::strip).toList();
        }
    }

    @Command(
            name = "create",
            description = "Issue certificates and tokens, with a new CA if DIR has none. Each option can be repeated.")
    void createCredentials(
            @Mixin DirectoryOption directory,
            @Mixin RequestOptions requests,
            @Mixin ValidityOption validity,
            @Mixin Output output)
            throws IOException {
        printPaths(
                output,
                directory.openDirectory().createCredentials(requests.parseRequests(), validity.computeExpiry()));
    }

    @Command(name = "renew", description = "Reissue every certificate under the current CA, keeping its key.")
    void renewCertificates(@Mixin DirectoryOption directory, @Mixin ValidityOption validity, @Mixin Output output)
            throws IOException {
        printPaths(output, directory.openDirectory().renewCertificates(validity.computeExpiry()));
    }

    @Command(name = "add-ca", description = "Issue from a new CA, or from your own, and add it to every ca-cert.pem.")
    void addAuthority(
            @Mixin DirectoryOption directory,
            @ArgGroup(exclusive = false) @Nullable OwnAuthorityOptions own,
            @Mixin Output output)
            throws IOException {
        printPaths(
                output,
                own == null
                        ? directory.openDirectory().addGeneratedAuthority()
                        : directory.openDirectory().addOwnAuthority(own.rootsFile, own.certificateFile, own.keyFile));
    }

    @Command(name = "retire-ca", description = "End a CA rotation: leave only the current CA in every ca-cert.pem.")
    void retireOldAuthorities(@Mixin DirectoryOption directory, @Mixin Output output) throws IOException {
        printPaths(output, directory.openDirectory().retireOldAuthorities());
    }

    private static void printPaths(Output output, List<Path> paths) {
        List<String> names = paths.stream().map(Path::toString).toList();
        output.printResult(
                Map.of("written", names),
                () -> names.isEmpty()
                        ? "nothing to write"
                        : names.stream().map(name -> "wrote " + name).collect(Collectors.joining("\n")));
    }
}

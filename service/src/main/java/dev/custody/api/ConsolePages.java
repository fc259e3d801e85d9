package dev.custody.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.custody.api.model.ApiError;
import dev.custody.control.NodeStatus;
import dev.custody.control.Region;
import dev.custody.control.RegionIdentity;
import dev.custody.model.Addresses;
import dev.custody.model.Digests;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.Header;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.util.Base64;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Serves the console's page at {@code /} and its files under {@code /console/}. They hold no data, and need no token. */
final class ConsolePages {
    private static final String PREACT_DIRECTORY = "/META-INF/resources/webjars/preact/10.28.0/";
    private static final Map<String, String> LIBRARY_RESOURCES = Map.of(
            "vendor/preact.js", PREACT_DIRECTORY + "dist/preact.module.js",
            "vendor/preact-hooks.js", PREACT_DIRECTORY + "hooks/dist/hooks.module.js");
    private static final Map<String, String> CONTENT_TYPES =
            Map.of("js", "text/javascript; charset=utf-8", "css", "text/css; charset=utf-8", "svg", "image/svg+xml");
    private static final Pattern FILE_PATH = Pattern.compile("(?:[a-z-]+/)?[a-z-]+\\.(js|css|svg)");
    private static final Pattern IMPORT_MAP = Pattern.compile("(?s)<script type=\"importmap\">(.*?)</script>");
    private static final Pattern POLICY_HOST = Pattern.compile("[A-Za-z0-9.-]+");

    private final Region region;
    private final String scheme;

    ConsolePages(Region region, boolean encrypted) {
        this.region = region;
        scheme = encrypted ? "https" : "http";
    }

    void addHandlers(RoutesConfig routes) {
        routes.get("/", this::servePage);
        routes.get("/console/<path>", ConsolePages::serveFile);
    }

    private void servePage(Context context) throws IOException {
        String page;
        try (InputStream input = requireNonNull(ConsolePages.class.getResourceAsStream("console/index.html"))) {
            page = new String(input.readAllBytes(), UTF_8);
        }
        setHeaders(context, "text/html; charset=utf-8");
        context.header(Header.CONTENT_SECURITY_POLICY, formatPolicy(page)).result(page.getBytes(UTF_8));
    }

    private static void serveFile(Context context) {
        String path = context.pathParam("path");
        Matcher matcher = FILE_PATH.matcher(path);
        InputStream content = matcher.matches()
                ? ConsolePages.class.getResourceAsStream(LIBRARY_RESOURCES.getOrDefault(path, "console/" + path))
                : null;
        if (content == null) {
            throw new ApiException(ApiError.Code.NOT_FOUND, "the console has no file \"%s\"".formatted(path));
        }
        setHeaders(context, requireNonNull(CONTENT_TYPES.get(matcher.group(1))));
        context.result(content);
    }

    private static void setHeaders(Context context, String contentType) {
        // Without revalidation, a browser could combine the modules of two versions after an upgrade.
        context.contentType(contentType)
                .header(Header.CACHE_CONTROL, "no-cache")
                .header(Header.X_CONTENT_TYPE_OPTIONS, "nosniff")
                .header(Header.REFERRER_POLICY, "no-referrer");
    }

    /** The page may run only the node's own scripts, and connect only to the nodes of the two regions. */
    private String formatPolicy(String page) {
        String importMap =
                IMPORT_MAP.matcher(page).results().findFirst().orElseThrow().group(1);
        RegionIdentity peer = region.findPeerIdentity();
        String nodeSources = Stream.concat(
                        region.listNodes().stream().map(NodeStatus::apiAddress),
                        Stream.ofNullable(peer).flatMap(identity -> identity.apiAddresses().stream()))
                .map(this::formatSource)
                .distinct()
                .collect(joining(" "));
        return String.join(
                "; ",
                "default-src 'none'",
                "script-src 'self' 'sha256-%s'"
                        .formatted(Base64.getEncoder().encodeToString(Digests.computeSha256(importMap))),
                "style-src 'self'",
                "img-src 'self'",
                "connect-src 'self' " + nodeSources,
                "base-uri 'none'",
                "form-action 'none'",
                "frame-ancestors 'none'",
                "require-trusted-types-for 'script'");
    }

    /** The policy's grammar cannot name some hosts, such as an IPv6 address. Only the port then restricts the source. */
    private String formatSource(String address) {
        InetSocketAddress parsed = Addresses.parseAddress(address);
        String host = parsed.getHostString();
        return "%s://%s:%d".formatted(scheme, POLICY_HOST.matcher(host).matches() ? host : "*", parsed.getPort());
    }
}

package dev.custody.security;

import dev.custody.config.TextFiles;
import dev.custody.config.YamlFiles;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Generates tokens, and lists their digests in a {@link TokenFile}. */
public final class TokenIssuer {
    /** Lets secret scanners recognize a token, and makes a token that was pasted as its own digest invalid. */
    private static final String TOKEN_PREFIX = "custody_";

    private static final int TOKEN_BYTES = 32;

    private final Path listFile;
    private final @Nullable OidcSettings oidc;
    private final List<TokenFile.Entry> entries = new ArrayList<>();
    private final List<TokenFile.Entry> newEntries = new ArrayList<>();
    private final List<String> newTokens = new ArrayList<>();

    /** Reads {@code listFile} if it exists. */
    public TokenIssuer(Path listFile) {
        this.listFile = listFile;
        TokenFile content = Files.exists(listFile) ? TokenFile.load(listFile) : new TokenFile(List.of(), null);
        entries.addAll(content.tokens());
        oidc = content.oidc();
    }

    /** Generates a token in memory, unless one with that name is listed. */
    public void addToken(CredentialRequest.Token request) {
        for (TokenFile.Entry entry : entries) {
            if (entry.name().equals(request.name())) {
                checkSameRights(entry, request);
                return;
            }
        }
        byte[] secret = new byte[TOKEN_BYTES];
        new SecureRandom().nextBytes(secret);
        String token = TOKEN_PREFIX + HexFormat.of().formatHex(secret);
        var entry = new TokenFile.Entry(
                request.name(), request.role(), TokenFile.digestToken(token), null, request.groups());
        entries.add(entry);
        newEntries.add(entry);
        newTokens.add(token);
    }

    /** Writes each new token to the file for its name, then the list. Returns the files written. */
    public List<Path> writeFiles(Function<String, Path> getTokenFile) {
        List<Path> files = new ArrayList<>();
        for (int index = 0; index < newTokens.size(); index++) {
            files.add(getTokenFile.apply(newEntries.get(index).name()));
            TextFiles.replaceFile(files.getLast(), (newTokens.get(index) + "\n").getBytes(StandardCharsets.UTF_8));
        }
        if (!files.isEmpty()) {
            YamlFiles.write(listFile, new TokenFile(entries, oidc));
            files.add(listFile);
        }
        return files;
    }

    private void checkSameRights(TokenFile.Entry entry, CredentialRequest.Token request) {
        if (!Objects.equals(entry.groups(), request.groups())) {
            throw new IllegalArgumentException("token %s already has other groups; choose another name, or edit %s"
                    .formatted(entry.name(), listFile));
        }
        if (entry.role() != request.role()) {
            throw new IllegalArgumentException("token %s already has the role %s; choose another name, or edit %s"
                    .formatted(entry.name(), entry.role().name().toLowerCase(Locale.ROOT), listFile));
        }
    }
}

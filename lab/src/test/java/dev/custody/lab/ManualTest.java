package dev.custody.lab;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.cli.Main;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** Compares the manual with the files that it links to, and with the commands that it shows. */
class ManualTest {
    private static final Path ROOT = Path.of("..").toAbsolutePath().normalize();
    private static final Pattern LINK = Pattern.compile("]\\((?![a-z]+:)([^)#\\s]*)(?:#([^)]+))?\\)");
    private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.+)$");

    private static final Pattern CODE = Pattern.compile("(?s)```.*?```|`[^`]*`");

    /** Starts a line or a code span, and ends with it, at a comment, at a pipe or at another program's arguments. */
    private static final Pattern COMMAND = Pattern.compile("(?m)(?:^|`)(?:\\./)?custody ([a-z](?:(?! -- )[^`#|\\n])*)");

    private static final Pattern OPTION = Pattern.compile("(?<![\\w-])--[a-z][a-z-]*");

    private final Map<Path, String> pages = new TreeMap<>();
    private final List<String> problems = new ArrayList<>();

    ManualTest() throws IOException {
        try (Stream<Path> files = Files.walk(ROOT.resolve("docs"))) {
            for (Path file : Stream.concat(files, Stream.of(ROOT.resolve("README.md"), ROOT.resolve("CHANGELOG.md")))
                    .filter(path -> path.toString().endsWith(".md"))
                    .toList()) {
                pages.put(file, Files.readString(file));
            }
        }
    }

    @Test
    void linksOnlyToFilesAndHeadingsThatExist() {
        pages.forEach((page, text) -> LINK.matcher(text).results().forEach(link -> {
            Path target = link.group(1).isEmpty()
                    ? page
                    : page.resolveSibling(link.group(1)).normalize();
            if (!Files.exists(target)
                    || (link.group(2) != null
                            && pages.containsKey(target)
                            && !listAnchors(pages.get(target)).contains(link.group(2)))) {
                problems.add(ROOT.relativize(page) + ": " + link.group());
            }
        }));

        assertThat(problems).isEmpty();
    }

    @Test
    void showsOnlyCommandsAndOptionsThatExist() {
        CommandLine root = Main.createCommandTree();
        pages.forEach((page, text) -> CODE.matcher(text)
                .results()
                .flatMap(code -> COMMAND.matcher(code.group()).results())
                .forEach(example -> {
                    CommandLine command = root;
                    for (String word : example.group(1).split("[ \\\\]+", -1)) {
                        if (!command.getSubcommands().containsKey(word)) {
                            break;
                        }
                        command = command.getSubcommands().get(word);
                    }
                    var options = command.getCommandSpec().optionsMap();
                    if (command.getParent() == null
                            || OPTION.matcher(example.group(1))
                                    .results()
                                    .anyMatch(option -> !options.containsKey(option.group()))) {
                        problems.add(ROOT.relativize(page) + ": custody " + example.group(1));
                    }
                }));

        assertThat(problems).isEmpty();
    }

    @Test
    void listsEveryPageInItsIndex() {
        Path index = ROOT.resolve("docs/README.md");

        assertThat(pages.keySet())
                .filteredOn(page -> page.startsWith(index.getParent()) && !page.equals(index))
                .allSatisfy(page -> assertThat(pages.get(index))
                        .contains("(%s)".formatted(index.getParent().relativize(page))));
    }

    private static List<String> listAnchors(String text) {
        return HEADING.matcher(text)
                .results()
                .map(heading -> heading.group(1)
                        .toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\w -]", "")
                        .replace(' ', '-'))
                .toList();
    }
}

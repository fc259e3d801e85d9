package dev.custody.cli.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.custody.cli.ShellScripts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code compare-sqlite.sh} with image files in place of its NBD URLs. */
class SqliteRowChangesTest {
    private static final String SCRIPT =
            Path.of("../examples/three-way/compare-sqlite.sh").toAbsolutePath().toString();

    private static final String RUN_EXAMPLE = """
            export CUSTODY_DISK_COUNT=1 CUSTODY_DISK_0_NAME=data CUSTODY_DISK_0_FORK_URL=$PWD/fork.img
            export CUSTODY_DISK_0_BACKUP_URL=$PWD/backup.img CUSTODY_DISK_0_SURVIVOR_URL=$PWD/survivor.img
            "$1" data /db/orders.db \
            """;

    @TempDir
    Path directory;

    @Test
    void listsInsertsWithConflict() throws IOException {
        createImages(
                "CREATE TABLE users(email TEXT PRIMARY KEY)",
                "INSERT INTO users VALUES ('ann'), ('bob')",
                "INSERT INTO users VALUES ('ann')");

        assertThat(listChanges()).containsExactly("users,insert,yes", "users,insert,no");
    }

    @Test
    void failsWhenOutputVolumeIsFull() throws IOException {
        createImages("CREATE TABLE orders(id INTEGER PRIMARY KEY)", "INSERT INTO orders VALUES (1)", "");

        String exitCode = ShellScripts.runScript(directory, RUN_EXAMPLE + ">/dev/full && echo 0 || echo $?", SCRIPT);

        assertThat(exitCode.strip()).as("exit code").isNotEqualTo("0");
    }

    @Test
    void listsEveryRowWithNullInItsPrimaryKey() throws IOException {
        createImages(
                "CREATE TABLE lines(order_id, batch, item, PRIMARY KEY (order_id, batch))",
                "INSERT INTO lines VALUES (1, NULL, 'pallet'), (1, NULL, 'crate')",
                "");

        assertThat(listChanges()).containsExactly("lines,insert,no", "lines,insert,no");
    }

    /** The index was built under another collation, so two rows have equal keys. */
    @Test
    void listsEveryRowOfRepeatedKey() throws IOException {
        createImages(
                "CREATE TABLE users(email TEXT PRIMARY KEY COLLATE BINARY)",
                "INSERT INTO users VALUES ('Ann'), ('ann'); PRAGMA writable_schema = ON;"
                        + "UPDATE sqlite_schema SET sql = replace(sql, 'BINARY', 'NOCASE')",
                "");

        assertThat(listChanges()).containsExactly("sqlite_schema,update,no", "users,insert,no", "users,insert,no");
    }

    @Test
    void reportsConflictOfEqualKeysInDifferentSpellings() throws IOException {
        createImages(
                "CREATE TABLE users(email TEXT PRIMARY KEY COLLATE NOCASE)",
                "INSERT INTO users VALUES ('Ann@example.com')",
                "INSERT INTO users VALUES ('ann@example.com')");

        assertThat(listChanges()).containsExactly("users,insert,yes");
    }

    @Test
    void matchesKeysByTheirNumericValueAndWithoutTrailingSpaces() throws IOException {
        createImages(
                "CREATE TABLE stock(size, name TEXT, PRIMARY KEY (size, name COLLATE RTRIM)) WITHOUT ROWID",
                "INSERT INTO stock VALUES (2.0, 'a '), (2.5, 'a'), ('3', 'a')",
                "INSERT INTO stock VALUES (2, 'a'), (3, 'a')");

        assertThat(listChanges()).containsExactlyInAnyOrder("stock,insert,yes", "stock,insert,no", "stock,insert,no");
    }

    @Test
    void failsWhenBothSidesInsertKeysOfAnotherCollation() throws IOException {
        createImages(
                "CREATE TABLE parts(name TEXT PRIMARY KEY COLLATE uint)",
                "INSERT INTO parts VALUES ('a01')",
                "INSERT INTO parts VALUES ('a1')");

        assertThatIOException()
                .isThrownBy(this::listChanges)
                .withMessageContaining("parts: conflicts can be missing, because its key has the collation UINT");
    }

    @Test
    void listsSchemaChangesAndExternalContentOfFullTextIndex() throws IOException {
        createImages(
                "CREATE TABLE notes_content(body); CREATE VIRTUAL TABLE notes USING fts5(body, content = '')",
                "INSERT INTO notes_content VALUES ('call'); CREATE VIEW numbers AS SELECT 1",
                "");

        assertThat(listChanges()).containsExactly("notes_content,insert,no", "sqlite_schema,insert,no");
    }

    @Test
    void identifiesRowsOfVirtualTablesByRowid() throws IOException {
        createImages(
                "CREATE VIRTUAL TABLE notes USING fts5(body); INSERT INTO notes VALUES ('approved'), ('rejected');"
                        + "CREATE VIRTUAL TABLE areas USING rtree(id, low, high)",
                "UPDATE notes SET body = iif(rowid = 1, 'rejected', 'approved'); INSERT INTO areas VALUES (7, 1, 2)",
                "INSERT INTO areas VALUES (7, 3, 4)");

        assertThat(listChanges()).containsExactly("areas,insert,yes", "notes,update,no", "notes,update,no");
    }

    @Test
    void listsRowsOfOrdinaryTablesWithNamesOfShadowTables() throws IOException {
        createImages(
                "CREATE VIRTUAL TABLE page USING fts3(body); CREATE TABLE page_stat(id INTEGER PRIMARY KEY, hits);"
                        + "CREATE TABLE page_docsize(bytes); CREATE VIRTUAL TABLE notes USING fts4(body)",
                "INSERT INTO page_stat VALUES (1, 5); INSERT INTO page_docsize VALUES (9); INSERT INTO notes VALUES ('a')",
                "");

        assertThat(listChanges()).containsExactly("notes,insert,no", "page_docsize,insert,no", "page_stat,insert,no");
    }

    @Test
    void listsRowsOfOrdinaryTablesWithNamesAndColumnsOfShadowTables() throws IOException {
        createImages(
                """
                CREATE VIRTUAL TABLE page USING fts3(body);
                CREATE TABLE page_stat(id INTEGER PRIMARY KEY, value BLOB);
                CREATE VIRTUAL TABLE mail USING fts4(body, matchinfo=fts3);
                CREATE TABLE mail_docsize(docid INTEGER PRIMARY KEY, size BLOB);
                CREATE VIRTUAL TABLE notes USING fts5(body, columnsize = 0);
                CREATE TABLE notes_docsize(id INTEGER PRIMARY KEY, sz BLOB)""",
                "INSERT INTO page_stat VALUES (1, 5); INSERT INTO mail_docsize VALUES (1, 5);"
                        + "INSERT INTO notes_docsize VALUES (1, 5)",
                "");

        assertThat(listChanges())
                .containsExactly("mail_docsize,insert,no", "notes_docsize,insert,no", "page_stat,insert,no");
    }

    @Test
    void listsChangedVersionNumbersOfDatabaseHeader() throws IOException {
        createImages(
                "CREATE TABLE orders(id)",
                "PRAGMA user_version = 2; PRAGMA application_id = 7",
                "PRAGMA user_version = 3");

        assertThat(listChanges()).containsExactly("sqlite_schema,update,yes", "sqlite_schema,update,no");
    }

    @ParameterizedTest
    @ValueSource(strings = {"body, -- the text\n content=''", "body, content='' /* no copy */", "body, cont=''"})
    void recognizesContentlessIndexWithCommentOrAbbreviation(String arguments) throws IOException {
        createImages(
                "CREATE VIRTUAL TABLE search USING fts5(%s); INSERT INTO search VALUES ('old')".formatted(arguments),
                "INSERT INTO search (search, rowid, body) VALUES ('delete', 1, 'old');"
                        + "INSERT INTO search (rowid, body) VALUES (1, 'new')",
                "");

        assertThatIOException().isThrownBy(this::listChanges).withMessageContaining("search: it is a contentless");
    }

    @Test
    void failsWhenContentlessIndexHasChanged() throws IOException {
        createImages(
                "CREATE VIRTUAL TABLE search USING fts5(body, content=''); INSERT INTO search VALUES ('old');"
                        + "CREATE VIRTUAL TABLE words USING fts4(content='', body)",
                "INSERT INTO search (search, rowid, body) VALUES ('delete', 1, 'old');"
                        + "INSERT INTO search (rowid, body) VALUES (1, 'new'); INSERT INTO words (docid, body) VALUES (1, 'a')",
                "");

        assertThatIOException()
                .isThrownBy(this::listChanges)
                .withMessageContainingAll("search: it is a contentless", "words: it is a contentless");
    }

    @Test
    void listsRowsWhoseKeyHasCollationThatShellLacks() throws IOException {
        createImages(
                "CREATE TABLE tags(name TEXT COLLATE NOCASE PRIMARY KEY, color)",
                "INSERT INTO tags VALUES ('a', 'red')",
                "");
        replaceNocaseWithUnknownCollation();

        assertThat(listChanges()).containsExactly("tags,insert,no");
    }

    @Test
    void namesTableWithoutRowidWhoseCollationShellLacks() throws IOException {
        createImages("CREATE TABLE tags(name TEXT COLLATE NOCASE PRIMARY KEY) WITHOUT ROWID", "", "");
        replaceNocaseWithUnknownCollation();

        assertThatIOException().isThrownBy(this::listChanges).withMessageContaining("tags: it is WITHOUT ROWID");
    }

    @Test
    void reportsConflictOfInsertIntoTableThatSurvivorLacks() throws IOException {
        createImages(
                "CREATE TABLE orders(id INTEGER PRIMARY KEY)",
                "INSERT INTO orders VALUES (1); CREATE TABLE added(id); INSERT INTO added VALUES (1)",
                "ALTER TABLE orders RENAME TO sales");

        assertThat(listChanges()).containsExactly("added,insert,no", "orders,insert,yes", "sqlite_schema,insert,no");
    }

    @Test
    void refusesFastCommitOnlyIfJournalNeedsReplay() throws IOException {
        createImages("CREATE TABLE orders(id INTEGER PRIMARY KEY)", "INSERT INTO orders VALUES (1)", "");
        ShellScripts.runScript(
                directory,
                "debugfs -w -R 'feature fast_commit' backup.img; debugfs -w -R 'feature needs_recovery' fork.img");
        assertThat(listChanges()).containsExactly("orders,insert,no");

        ShellScripts.runScript(directory, "debugfs -w -R 'feature needs_recovery' backup.img");

        assertThatIOException().isThrownBy(this::listChanges).withMessageContaining("can hold fast commits");
    }

    private void createImages(String forkSql, String backupSql, String survivorSql) throws IOException {
        ShellScripts.runScript(directory, """
                create_image() {
                  mkdir -p "$1/db"
                  sqlite3 -bail "$1/db/orders.db" "PRAGMA synchronous = OFF; $2"
                  mke2fs -q -t ext4 -d "$1" "$1.img" 4M
                }
                create_image fork "$1"
                create_image backup "$1; $2"
                create_image survivor "$1; $3"
                """, forkSql, backupSql, survivorSql);
    }

    private void replaceNocaseWithUnknownCollation() throws IOException {
        ShellScripts.runScript(directory, """
                for side in fork backup survivor; do
                  sqlite3 -bail $side/db/orders.db "PRAGMA writable_schema = ON;
                    UPDATE sqlite_schema SET sql = replace(sql, 'NOCASE', 'LOCALIZED')"
                  mke2fs -q -F -t ext4 -d $side $side.img 4M
                done
                """);
    }

    /** Returns the table, change and conflict of each row. */
    private List<String> listChanges() throws IOException {
        return ShellScripts.runScript(directory, RUN_EXAMPLE + ">changes.csv\ncut -d , -f 1-3 changes.csv", SCRIPT)
                .lines()
                .skip(1)
                .toList();
    }
}

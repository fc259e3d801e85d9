package dev.custody.cli.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.cli.ShellScripts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code compare-postgresql.sh} with image files in place of its NBD URLs. */
class PostgresqlRowChangesTest {
    private static final String FORK_SQL = """
            CREATE TABLE orders(id integer PRIMARY KEY, total money);
            CREATE UNLOGGED TABLE sessions(id integer PRIMARY KEY);
            CREATE TABLE settings(id integer PRIMARY KEY, value jsonb);
            INSERT INTO settings VALUES (1, 'null');
            CREATE TABLE documents(id integer PRIMARY KEY, content oid);
            INSERT INTO documents VALUES (1, lo_from_bytea(424242, 'draft'));
            CREATE EXTENSION citext;
            CREATE DOMAIN email AS citext;
            CREATE TABLE prices(size numeric, owner email, PRIMARY KEY (size, owner));
            CREATE TABLE tags(name jsonb PRIMARY KEY);
            CREATE TABLE events(source timestamptz);
            INSERT INTO events VALUES (now());
            CREATE MATERIALIZED VIEW totals AS SELECT id FROM orders;
            CREATE TABLE sales(id integer PRIMARY KEY, note text) PARTITION BY RANGE (id);
            CREATE TABLE sales_default PARTITION OF sales DEFAULT;
            CREATE TABLE sales_old(note text, id integer NOT NULL);
            ALTER TABLE sales ATTACH PARTITION sales_old FOR VALUES FROM (-9) TO (0);
            INSERT INTO sales VALUES (-1, 'moved');
            CREATE TABLE drafts(id integer PRIMARY KEY);
            CREATE TABLE ddl_log(logged_at timestamptz DEFAULT now());
            CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql
              AS 'BEGIN INSERT INTO public.ddl_log DEFAULT VALUES; END';
            CREATE EVENT TRIGGER log_ddl ON ddl_command_end EXECUTE FUNCTION log_ddl();
            ALTER EVENT TRIGGER log_ddl ENABLE ALWAYS;
            """;

    private static final String BACKUP_SQL = """
            INSERT INTO orders VALUES (1, 150000);
            INSERT INTO sessions VALUES (1);
            UPDATE settings SET value = NULL;
            SELECT lo_put(424242, 0, 'final');
            INSERT INTO prices VALUES (2.0, 'Ann'), (20, 'Ann');
            INSERT INTO tags VALUES ('1.0');
            REFRESH MATERIALIZED VIEW totals;
            CREATE VIEW numbers AS SELECT 1;
            ALTER DATABASE postgres SET timezone = 'Asia/Tokyo';
            INSERT INTO sales VALUES (5, 'north');
            DROP TABLE sales_old;
            INSERT INTO sales VALUES (-1, 'moved');
            INSERT INTO drafts VALUES (1);
            DELETE FROM ddl_log WHERE logged_at = now();
            """;

    private static final String SURVIVOR_SQL = """
            INSERT INTO prices VALUES (2, 'ann');
            CREATE TABLE sales_new PARTITION OF sales FOR VALUES FROM (0) TO (9);
            INSERT INTO sales VALUES (5, 'south');
            DROP TABLE drafts;
            """;

    /** Continues from the backup, and ends with a crash. */
    private static final String CRASHED_SQL = """
            BEGIN; INSERT INTO tags VALUES ('2'); DELETE FROM tags WHERE name = '1'; COMMIT;
            BEGIN; CREATE ROLE app; ALTER DATABASE postgres SET role = app; COMMIT;
            BEGIN; LOCK TABLE events; PREPARE TRANSACTION 'transfer';
            """;

    /** PostgreSQL refuses to run with user ID 0. */
    private static final String FUNCTIONS = """
            export LOCPATH=$PWD/locales
            programs=(/usr/lib/postgresql/*/bin)
            pg_ctl=(unshare --map-user=1000 "${programs[-1]}/pg_ctl")
            create_image() {
              (
                "${pg_ctl[@]}" start -D "$1/db" -l "$1.log" -o "-F -h '' -k $PWD -c max_prepared_transactions=1"
                trap '"${pg_ctl[@]}" stop -D "$1/db" -m "${3:-fast}"' EXIT
                psql -X -h "$PWD" -U postgres -c "$2"
              ) >&2
              mke2fs -q -t ext4 -d "$1" "$1.img" 64M >&2
            }
            compare_images() {
              export CUSTODY_DISK_COUNT=1 CUSTODY_DISK_0_NAME=data CUSTODY_DISK_0_FORK_URL=$PWD/fork.img
              export CUSTODY_DISK_0_BACKUP_URL=$PWD/$2.img CUSTODY_DISK_0_SURVIVOR_URL=$PWD/$3.img
              unshare --map-user=1000 "$1" data /db postgres
            }
            """;

    private static final String SCRIPT = Path.of("../examples/three-way/compare-postgresql.sh")
            .toAbsolutePath()
            .toString();

    @TempDir
    static Path directory;

    private static List<String> changedRows;

    @BeforeAll
    static void compareDatabases() throws IOException {
        changedRows = ShellScripts.runScript(directory, FUNCTIONS + """
                        mkdir locales fork
                        localedef -i ja_JP -f UTF-8 locales/ja_JP.UTF-8
                        "${pg_ctl[@]}" init -D fork/db -o '--no-sync --username postgres --wal-segsize 1 --locale C' \\
                          -o '--encoding UTF8 --lc-monetary ja_JP.UTF-8' >&2
                        create_image fork "$2"
                        cp -a fork backup
                        mv fork survivor
                        create_image backup "$3"
                        create_image survivor "$4"
                        compare_images "$1" backup survivor
                        """, SCRIPT, FORK_SQL, BACKUP_SQL, SURVIVOR_SQL)
                .lines()
                .toList();
    }

    @Test
    void listsInsertIntoLoggedTable() {
        assertThat(changedRows).anyMatch(row -> row.startsWith("orders,insert,no,"));
    }

    @Test
    void listsInsertIntoUnloggedTable() {
        assertThat(changedRows).anyMatch(row -> row.startsWith("sessions,insert,no,"));
    }

    @Test
    void listsRewrittenLargeObject() {
        assertThat(changedRows).anyMatch(row -> row.contains(",update,no,") && row.contains("424242"));
    }

    @Test
    void listsUpdateFromJsonNullToSqlNull() {
        assertThat(changedRows).anyMatch(row -> row.startsWith("settings,update,no,") && row.contains("(1,null)"));
    }

    @Test
    void printsMoneyInScaleOfDatabaseLocale() {
        assertThat(changedRows)
                .filteredOn(row -> row.startsWith("orders,"))
                .singleElement()
                .asString()
                .containsPattern("150,?000");
    }

    @Test
    void reportsConflictOfEqualKeysInDifferentSpellings() {
        assertThat(changedRows)
                .filteredOn(row -> row.startsWith("prices,"))
                .satisfiesExactlyInAnyOrder(
                        row -> assertThat(row).startsWith("prices,insert,yes,").contains("2.0"),
                        row -> assertThat(row).startsWith("prices,insert,no,").contains("20"));
    }

    @Test
    void listsMaterializedViewAndSchemaChange() {
        assertThat(changedRows).anyMatch(row -> row.startsWith("totals,insert,no,"));
        assertThat(changedRows)
                .filteredOn(row -> row.startsWith("pg_dump,") && !row.contains("sales_old"))
                .singleElement()
                .asString()
                .contains("insert,no,", "CREATE VIEW public.numbers");
        assertThat(changedRows)
                .filteredOn(row -> row.startsWith("pg_dump,") && row.contains("sales_old"))
                .isNotEmpty()
                .allMatch(row -> row.startsWith("pg_dump,delete,no,"));
    }

    @Test
    void ignoresTimeZoneOfOneSide() {
        assertThat(changedRows).noneMatch(row -> row.startsWith("events,"));
    }

    @Test
    void matchesKeysAcrossPartitions() {
        assertThat(changedRows)
                .filteredOn(row -> row.startsWith("sales"))
                .singleElement()
                .asString()
                .startsWith("sales,insert,yes,")
                .contains("north", "south");
    }

    @Test
    void reportsConflictOfInsertIntoTableThatSurvivorLacks() {
        assertThat(changedRows).anyMatch(row -> row.startsWith("drafts,insert,yes,"));
    }

    @Test
    void firesNoEventTrigger() {
        assertThat(changedRows).noneMatch(row -> row.startsWith("ddl_log,"));
    }

    /** The crashed database also has a default role that is no superuser. */
    @Test
    void namesWhatItCannotCompareAndFails() throws IOException {
        String exitCode = ShellScripts.runScript(directory, FUNCTIONS + """
                mv backup crashed
                create_image crashed "$2" immediate
                debugfs -w -R 'rm /db/postgresql.conf' crashed.img
                compare_images "$1" crashed backup >crashed.csv 2>crashed.err || echo $?
                """, SCRIPT, CRASHED_SQL);

        assertThat(exitCode.strip()).endsWith("1");
        assertThat(Files.readString(directory.resolve("crashed.csv"))).contains("settings,update,yes,");
        assertThat(Files.readString(directory.resolve("crashed.err")))
                .contains(
                        "sessions: it is unlogged, so crash recovery has emptied it in the backup",
                        "orders: the scale of its money values is unknown",
                        "prepared transaction 'transfer'",
                        "tags: conflicts can be missing");
    }
}

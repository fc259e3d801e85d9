-- Compares fork.csv, backup.csv and survivor.csv, and creates the table changes and the views summary and omissions.
-- A record's kind is one of these:
--   row                  A row. key and content are printed. normalized_key is equal for keys that the database considers equal, and
--                        empty without a unique key. exact_content is optional, and distinguishes rows whose content is printed alike.
--   table                table_name exists, with or without rows. These records are optional.
--   omitted              Changes of table_name may be missing or wrong, for the reason in content.
--   omitted_if_changed   The same, if the losing side has changed the table.
--   omitted_if_inserted  The same, if each side has inserted a key that the other lacks.
--   end                  The last record.
PRAGMA synchronous = OFF;
CREATE TABLE fork (kind, table_name, key, normalized_key, content, exact_content);
CREATE TABLE backup (kind, table_name, key, normalized_key, content, exact_content);
CREATE TABLE survivor (kind, table_name, key, normalized_key, content, exact_content);
.import --csv fork.csv fork
.import --csv backup.csv backup
.import --csv survivor.csv survivor

CREATE VIEW records AS
SELECT 'fork' AS side, * FROM fork
UNION ALL SELECT 'backup', * FROM backup
UNION ALL SELECT 'survivor', * FROM survivor;

-- .import ignores a failure of its COMMIT.
SELECT 'only ' || count(*) || ' of 3 sides were imported' FROM records WHERE kind = 'end' HAVING count(*) != 3;

-- A damaged index can let a key repeat.
CREATE TABLE ambiguous_keys AS
SELECT DISTINCT json_array(table_name, normalized_key) FROM records WHERE kind = 'row'
GROUP BY table_name, normalized_key, side HAVING count(*) > 1 OR normalized_key = '';

CREATE TABLE versions AS
WITH numbered_rows AS (
  SELECT *, normalized_key AS identity, 1 AS number
  FROM records WHERE kind = 'row' AND json_array(table_name, normalized_key) NOT IN ambiguous_keys
  UNION ALL
  -- Without a key, a row is identified by its content and its number among equal rows.
  SELECT *, row_number() OVER (PARTITION BY table_name, identity, side ORDER BY content, exact_content) FROM (
    SELECT *, iif(normalized_key = '', content || exact_content, normalized_key) AS identity
    FROM records WHERE kind = 'row' AND json_array(table_name, normalized_key) IN ambiguous_keys)
)
SELECT table_name,
  iif(max(normalized_key) = '', max(content) || '#' || number,
    coalesce(max(key) FILTER (WHERE side = 'backup'), max(key) FILTER (WHERE side = 'fork'))) AS key,
  max(content) FILTER (WHERE side = 'fork') AS fork_row,
  max(content) FILTER (WHERE side = 'backup') AS backup_row,
  max(content) FILTER (WHERE side = 'survivor') AS survivor_row,
  max(exact_content) FILTER (WHERE side = 'fork') AS fork_exact,
  max(exact_content) FILTER (WHERE side = 'backup') AS backup_exact,
  max(exact_content) FILTER (WHERE side = 'survivor') AS survivor_exact
FROM numbered_rows GROUP BY table_name, identity, number
HAVING (backup_row, backup_exact) IS NOT (fork_row, fork_exact) OR fork_row IS NULL;

CREATE TABLE dropped_tables AS
SELECT table_name FROM fork WHERE kind = 'table' EXCEPT SELECT table_name FROM survivor WHERE kind = 'table';

CREATE TABLE changes AS
WITH changed_rows AS (
  SELECT *,
    -- If two versions differ but are printed alike, each gets its exact content as a further member.
    (fork_row = backup_row AND fork_exact != backup_exact) OR (fork_row = survivor_row AND fork_exact != survivor_exact) AS is_ambiguous
  FROM versions WHERE (backup_row, backup_exact) IS NOT (fork_row, fork_exact)
)
SELECT table_name,
  CASE WHEN fork_row IS NULL THEN 'insert' WHEN backup_row IS NULL THEN 'delete' ELSE 'update' END AS change,
  -- Equal results conflict too: two sides that each take 30 from a stock of 100 both hold 70.
  iif((survivor_row, survivor_exact) IS (fork_row, fork_exact) AND table_name NOT IN dropped_tables, 'no', 'yes') AS conflict,
  key,
  iif(is_ambiguous, json_insert(fork_row, '$."(record)"', fork_exact), fork_row) AS fork_row,
  iif(is_ambiguous, json_insert(backup_row, '$."(record)"', backup_exact), backup_row) AS backup_row,
  iif(is_ambiguous, json_insert(survivor_row, '$."(record)"', survivor_exact), survivor_row) AS survivor_row
FROM changed_rows;

CREATE VIEW summary AS
SELECT printf('inserts=%d updates=%d deletions=%d conflicts=%d',
  sum(change = 'insert'), sum(change = 'update'), sum(change = 'delete'), sum(conflict = 'yes')) FROM changes;

CREATE VIEW omissions AS
SELECT DISTINCT table_name || ': ' || content FROM records
WHERE kind = 'omitted'
  OR kind = 'omitted_if_changed' AND table_name IN (SELECT table_name FROM changes)
  OR kind = 'omitted_if_inserted' AND table_name IN (
    SELECT table_name FROM versions WHERE fork_row IS NULL AND survivor_row IS NULL
    INTERSECT SELECT table_name FROM versions WHERE fork_row IS NULL AND backup_row IS NULL)
ORDER BY 1;

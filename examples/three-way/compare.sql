-- Compares fork.csv, backup.csv and survivor.csv. Prints each row that the losing side changed, and a summary on stderr.
PRAGMA synchronous = OFF;
CREATE TABLE fork (table_name, key, content);
CREATE TABLE backup (table_name, key, content);
CREATE TABLE survivor (table_name, key, content);
.import --csv fork.csv fork
.import --csv backup.csv backup
.import --csv survivor.csv survivor

CREATE TABLE changes AS
WITH dumped_rows AS (
  SELECT 'fork' AS side, * FROM fork
  UNION ALL SELECT 'backup', * FROM backup
  UNION ALL SELECT 'survivor', * FROM survivor
), keyed_rows AS (
  SELECT * FROM dumped_rows WHERE key != ''
  UNION ALL
  -- Without a primary key, a row is identified by its content and its number among equal rows.
  SELECT side, table_name, content || '#' || row_number() OVER (PARTITION BY side, table_name, content), content
  FROM dumped_rows WHERE key = ''
), versions AS (
  SELECT table_name, key,
    max(content) FILTER (WHERE side = 'fork') AS fork_row,
    max(content) FILTER (WHERE side = 'backup') AS backup_row,
    max(content) FILTER (WHERE side = 'survivor') AS survivor_row
  FROM keyed_rows GROUP BY table_name, key
)
SELECT table_name,
  CASE WHEN fork_row IS NULL THEN 'insert' WHEN backup_row IS NULL THEN 'delete' ELSE 'update' END AS change,
  -- Equal results conflict too: two sides that each take 30 from a stock of 100 both hold 70.
  iif(survivor_row IS fork_row, 'no', 'yes') AS conflict,
  key, fork_row, backup_row, survivor_row
FROM versions WHERE backup_row IS NOT fork_row;

.headers on
.mode csv
.separator , \n
SELECT * FROM changes ORDER BY table_name, change, length(key), key;

.headers off
.mode list
.output stderr
SELECT printf('inserts=%d updates=%d deletions=%d conflicts=%d',
  sum(change = 'insert'), sum(change = 'update'), sum(change = 'delete'), sum(conflict = 'yes')) FROM changes;

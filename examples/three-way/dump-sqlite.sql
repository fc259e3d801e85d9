-- Prints the SELECT statements that dump a SQLite database as the records of compare.sql.
-- A comment can precede or follow an option, and FTS5 accepts any prefix of an option's name. A false match omits no change.
CREATE TEMP VIEW virtual_indexes AS
SELECT name, lower(sql) AS definition,
  lower(sql) REGEXP '\b(c|co|con|cont|conte|conten|content)\s*=\s*(''''|""|``|\[\])?\s*([,)]|--|/\*)' AS is_contentless,
  lower(sql) REGEXP '\b(c|co|con|cont|conte|conten|content)\s*=' AS may_lack_content,
  lower(sql) REGEXP '\b(col[a-z]*|matchinfo)\s*=' AS may_lack_docsize,
  lower(sql) REGEXP 'using\s*["''`[]?fts3\b' AS is_fts3
FROM main.sqlite_schema
WHERE type = 'table' AND rootpage = 0 AND lower(sql) REGEXP 'using\s*["''`[]?(fts[345]|rtree|rtree_i32|geopoly)\b';

CREATE TEMP VIEW unreadable_tables AS
SELECT DISTINCT tables.name, index_columns.coll AS collation_name
FROM pragma_table_list AS tables, pragma_index_xinfo(tables.name, 'main') AS index_columns
WHERE tables.schema = 'main' AND tables.wr AND upper(index_columns.coll) NOT IN ('BINARY', 'NOCASE', 'RTRIM', 'UINT', 'DECIMAL');

-- SQLite assigns the type shadow by name alone, although a full-text index can lack NAME_content, NAME_docsize and NAME_stat.
CREATE TEMP VIEW compared_tables AS
SELECT name FROM pragma_table_list AS tables
WHERE schema = 'main' AND name NOT GLOB 'sqlite_*'
  AND name NOT IN (SELECT name FROM virtual_indexes WHERE is_contentless UNION SELECT name FROM unreadable_tables)
  AND (type IN ('table', 'virtual') OR type = 'shadow' AND EXISTS (
    SELECT 1 FROM virtual_indexes AS owners
    WHERE owners.name || '_content' = tables.name COLLATE NOCASE AND may_lack_content
      OR owners.name || '_docsize' = tables.name COLLATE NOCASE AND (is_fts3 OR may_lack_docsize)
      OR owners.name || '_stat' = tables.name COLLATE NOCASE AND is_fts3));

CREATE TEMP VIEW compared_columns AS
SELECT name AS table_name, '_rowid_' AS name, true AS is_key, 'BINARY' AS collation_name FROM virtual_indexes WHERE NOT is_contentless
UNION ALL
SELECT tables.name, info.name, info.pk > 0, coalesce((
    SELECT upper(index_columns.coll)
    FROM pragma_index_list(tables.name, 'main') AS indexes, pragma_index_xinfo(indexes.name, 'main') AS index_columns
    WHERE indexes.origin = 'pk' AND index_columns.key AND index_columns.cid = info.cid), 'BINARY')
FROM compared_tables AS tables, pragma_table_info(tables.name, 'main') AS info;

SELECT printf('SELECT ''table'', %Q, NULL, NULL, NULL, NULL;', name) FROM compared_tables;

SELECT printf('SELECT ''omitted'', %Q, NULL, NULL, %Q, NULL;', name, 'it is WITHOUT ROWID, and cannot be read without the collation ' || collation_name)
FROM unreadable_tables;

-- A contentless index cannot return its documents, so its one row is a digest of its shadow tables.
SELECT printf('SELECT ''row'', %Q, ''{}'', ''digest'', json_object(''digest'', hex(sha3_query(%Q))), NULL;', name,
  printf(iif(definition REGEXP 'using\s*["''`[]?fts5', 'SELECT * FROM "%w_data"; SELECT * FROM "%w_idx"',
    'SELECT * FROM "%w_segments"; SELECT * FROM "%w_segdir"'), name, name))
FROM virtual_indexes WHERE is_contentless;
SELECT printf('SELECT ''omitted_if_changed'', %Q, NULL, NULL, %Q, NULL;', name, 'it is a contentless full-text index, whose documents cannot be read')
FROM virtual_indexes WHERE is_contentless;

WITH expressions AS (
  SELECT table_name, is_key, printf('"%w" IS NULL', name) AS null_test,
    -- JSON has no blobs, and json_quote would round a real number.
    printf('%Q || CASE typeof("%w") WHEN ''blob'' THEN json_quote(quote("%w")) WHEN ''text'' THEN json_quote("%w") ' ||
      'WHEN ''null'' THEN ''null'' ELSE quote("%w") END', json_quote(name) || ':', name, name, name, name) AS member,
    printf('CASE typeof("%w") WHEN ''text'' THEN json_quote(%s) ' ||
      'WHEN ''real'' THEN quote(iif("%w" COLLATE BINARY = CAST("%w" AS INTEGER), CAST("%w" AS INTEGER), "%w")) ELSE quote("%w") END',
      name, printf(CASE collation_name WHEN 'NOCASE' THEN 'lower("%w")' WHEN 'RTRIM' THEN 'rtrim("%w")' ELSE '"%w"' END, name),
      name, name, name, name, name) AS normalized_value
  FROM compared_columns
)
SELECT printf('SELECT ''row'', %Q, %s, %s, ''{'' || %s || ''}'', NULL FROM "%w";', table_name,
  coalesce('''{'' || ' || group_concat(member, ' || '','' || ') FILTER (WHERE is_key) || ' || ''}''', 'NULL'),
  -- Any number of rows can share a primary key that contains NULL.
  coalesce('iif(' || group_concat(null_test, ' OR ') FILTER (WHERE is_key) || ', NULL, ' ||
    group_concat(normalized_value, ' || '','' || ') FILTER (WHERE is_key) || ')', 'NULL'),
  group_concat(member, ' || '','' || '), table_name)
FROM expressions GROUP BY table_name;

SELECT printf('SELECT ''omitted_if_inserted'', %Q, NULL, NULL, %Q, NULL;', table_name,
  'conflicts can be missing, because its key has the collation ' || collation_name)
FROM compared_columns WHERE collation_name NOT IN ('BINARY', 'NOCASE', 'RTRIM');

SELECT 'SELECT ''row'', ''sqlite_schema'', json_object(''type'', type, ''name'', name), type || '' '' || name, ' ||
  'json_object(''type'', type, ''name'', name, ''sql'', sql), NULL FROM sqlite_schema WHERE name NOT GLOB ''sqlite_*'';';

SELECT printf('SELECT ''row'', ''sqlite_schema'', %Q, %Q, json_insert(%Q, ''$.value'', %s), NULL FROM pragma_%s;',
  key, 'pragma ' || name, key, name, name)
FROM (SELECT value AS name, json_object('type', 'pragma', 'name', value) AS key FROM json_each('["application_id", "user_version"]'));

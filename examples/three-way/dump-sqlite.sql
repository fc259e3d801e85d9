-- Prints the SELECT statements that dump a SQLite database as the records of compare.sql.
CREATE TEMP VIEW compared_columns AS
SELECT tables.name AS table_name, info.name, info.pk > 0 AS is_key, coalesce((
    SELECT upper(index_columns.coll)
    FROM pragma_index_list(tables.name, 'main') AS indexes, pragma_index_xinfo(indexes.name, 'main') AS index_columns
    WHERE indexes.origin = 'pk' AND index_columns.key AND index_columns.cid = info.cid), 'BINARY') AS collation_name
FROM pragma_table_list AS tables, pragma_table_info(tables.name, 'main') AS info
WHERE tables.schema = 'main' AND tables.name NOT GLOB 'sqlite_*' AND (tables.type IN ('table', 'virtual')
  -- A full-text index with the option content has no table NAME_content, so one of that name is the application's.
  OR tables.type = 'shadow' AND EXISTS (
    SELECT 1 FROM main.sqlite_schema AS owners
    WHERE owners.name || '_content' = tables.name COLLATE NOCASE AND lower(owners.sql) REGEXP '[(,]\s*content\s*='));

WITH expressions AS (
  SELECT table_name, is_key, printf('"%w" IS NULL', name) AS null_test,
    -- JSON has no blobs, and json_quote would round a real number.
    printf('%Q || CASE typeof("%w") WHEN ''blob'' THEN json_quote(quote("%w")) WHEN ''text'' THEN json_quote("%w") ' ||
      'WHEN ''null'' THEN ''null'' ELSE quote("%w") END', json_quote(name) || ':', name, name, name, name) AS member,
    printf('CASE typeof("%w") WHEN ''text'' THEN json_quote(%s) ' ||
      'WHEN ''real'' THEN quote(iif("%w" = CAST("%w" AS INTEGER), CAST("%w" AS INTEGER), "%w")) ELSE quote("%w") END',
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

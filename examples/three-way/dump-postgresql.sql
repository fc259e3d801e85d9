-- Dumps a PostgreSQL database as the records of compare.sql. compare-postgresql.sh sets the variables.
SELECT set_config('client_encoding', CASE getdatabaseencoding() WHEN 'SQL_ASCII' THEN 'SQL_ASCII' ELSE 'UTF8' END, false) \gset

-- The shared queries are variables, because CREATE VIEW would fire the database's event triggers. initdb assigns the OIDs below 16384.
-- A partition's rows are read from its highest ancestor with a primary key, because that key is unique across the partitions.
SELECT $query$
SELECT oid, source_oid, source_oid::regclass::text AS name, reltype, relpersistence
FROM pg_class, LATERAL (SELECT coalesce((
  SELECT conrelid FROM pg_partition_ancestors(pg_class.oid) WITH ORDINALITY AS ancestors (relid, height)
  JOIN pg_constraint ON conrelid = relid AND contype = 'p' ORDER BY height DESC LIMIT 1), pg_class.oid) AS source_oid) AS sources
WHERE oid >= 16384 AND relkind IN ('r', 'm') AND relispopulated AND relpersistence != 't'
$query$ AS compared_tables \gset

-- normalized_value is an expression whose text is equal for equal values, and null if none is known.
SELECT $query$
WITH RECURSIVE typed_columns AS (
  SELECT attrelid, attname, attcollation, atttypid AS type_oid
  FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey) WHERE contype = 'p'
  UNION ALL
  SELECT attrelid, attname, attcollation, typbasetype FROM typed_columns JOIN pg_type ON oid = type_oid WHERE typtype = 'd'
)
SELECT attrelid AS table_oid, attname AS name, CASE
    WHEN NOT coalesce((to_jsonb(pg_collation.*) ->> 'collisdeterministic')::boolean, true) THEN NULL
    WHEN typname = 'numeric' THEN format($$regexp_replace(%I::text, '(\.\d*[1-9])0*$|\.0*$', '\1')$$, attname)
    WHEN typname IN ('float4', 'float8') THEN format('%I + 0', attname)
    WHEN typname = 'citext' THEN format('lower(%I::text COLLATE "default")', attname)
    WHEN typname = 'bpchar' THEN format('%I::text', attname)
    WHEN typname = 'interval' THEN format('justify_interval(%I)', attname)
    WHEN typtype = 'e' OR typname IN ('int2', 'int4', 'int8', 'oid', 'bool', 'text', 'varchar', 'name', 'char', 'uuid', 'bytea', 'date',
      'time', 'timetz', 'timestamp', 'timestamptz', 'money', 'inet', 'cidr', 'macaddr', 'macaddr8', 'bit', 'varbit') THEN quote_ident(attname)
  END AS normalized_value
FROM typed_columns JOIN pg_type ON pg_type.oid = type_oid AND typtype != 'd' LEFT JOIN pg_collation ON pg_collation.oid = attcollation
$query$ AS key_columns \gset

COPY (SELECT DISTINCT 'table', name, NULL, NULL, NULL, NULL FROM (:compared_tables) AS compared_tables) TO STDOUT (FORMAT csv);

-- to_jsonb prints SQL NULL like JSON null, and drops an array's bounds and a json value's repeated keys. A record's text does not.
SELECT DISTINCT format($$COPY (SELECT 'row', %L, %s, %s, to_jsonb(source.*), ROW(source.*)::text FROM %s %s AS source) TO STDOUT (FORMAT csv)$$,
  compared_tables.name, coalesce(key, 'NULL'), coalesce(normalized_key, 'NULL'), CASE WHEN oid = source_oid THEN 'ONLY' END, compared_tables.name)
FROM (:compared_tables) AS compared_tables LEFT JOIN (
  SELECT table_oid,
    'jsonb_build_object(' || string_agg(format('%L, %I', name, name), ', ') || ')' AS key,
    'ROW(' || string_agg(coalesce(normalized_value, quote_ident(name)), ', ' ORDER BY name) || ')::text' AS normalized_key
  FROM (:key_columns) AS key_columns GROUP BY table_oid) AS keys ON table_oid = source_oid
\gexec

COPY (
  SELECT 'row', 'pg_largeobject', jsonb_build_object('loid', loid, 'pageno', pageno), ROW(loid, pageno)::text, to_jsonb(pages.*), NULL
  FROM pg_largeobject AS pages
  UNION ALL
  SELECT 'row', 'pg_largeobject_metadata', jsonb_build_object('oid', oid), oid::text,
    jsonb_build_object('oid', oid, 'lomowner', lomowner::regrole, 'lomacl', lomacl), NULL
  FROM pg_largeobject_metadata
) TO STDOUT (FORMAT csv);

-- One row for each object of the schema. pg_dump precedes each with a comment, and with the SET statements that it needs.
COPY (
  SELECT 'row', 'pg_dump', jsonb_build_object('name', name), name, jsonb_build_object('name', name, 'sql', definition), NULL
  FROM regexp_split_to_table(pg_read_file(:'schema_file'), '\n--\n-- (Name: |PostgreSQL database dump complete)') AS entry,
    substring(entry FROM '^([^\n]*); Owner: ') AS name,
    btrim(regexp_replace(entry, '^[^\n]*\n--\n|(\n+SET default_[^\n]*)+\s*$', '', 'g'), E'\n') AS definition
  WHERE name IS NOT NULL
) TO STDOUT (FORMAT csv);

COPY (
  WITH RECURSIVE compared_tables AS (:compared_tables), key_columns AS (:key_columns), money_types (oid) AS (
    SELECT 'money'::regtype::oid
    UNION
    SELECT containers.oid FROM money_types JOIN (
      SELECT oid, typbasetype AS member_oid FROM pg_type
      UNION ALL SELECT oid, typelem FROM pg_type
      UNION ALL SELECT rngtypid, rngsubtype FROM pg_range
      UNION ALL SELECT pg_type.oid, atttypid FROM pg_type JOIN pg_attribute ON attrelid = typrelid) AS containers ON member_oid = money_types.oid
  ), omissions (kind, table_name, reason) AS (
    SELECT 'omitted_if_changed', name, 'the scale of its money values is unknown; repeat with PGOPTIONS=''-c lc_monetary=LOCALE'''
    FROM compared_tables
    WHERE reltype IN (TABLE money_types) AND (SELECT source FROM pg_settings WHERE name = 'lc_monetary') = 'default'
    UNION ALL
    SELECT CASE WHEN :'side' != 'survivor' AND pg_relation_filepath(oid) || '_init' = ANY (string_to_array(:'unlogged_files', E'\n'))
        THEN 'omitted' ELSE 'omitted_if_changed' END,
      name, format('it is unlogged, so crash recovery has emptied it in the %s', :'side')
    FROM compared_tables WHERE relpersistence = 'u' AND :'cluster_state' != 'shut down'
    UNION ALL
    SELECT 'omitted_if_inserted', table_oid::regclass::text, format('conflicts can be missing, because equal values of %I can be spelled differently', name)
    FROM key_columns WHERE normalized_value IS NULL AND table_oid IN (SELECT source_oid FROM compared_tables)
  )
  SELECT kind, table_name, NULL, NULL, reason, NULL FROM omissions
) TO STDOUT (FORMAT csv);

-- The catalog's tables, as NAME => QUERY. All rest on pg_catalog.varve_columns and varve_types, which Catalog makes.
-- They list the tables of the schema public, and have the columns that the tested tools read.

information_schema.schemata =>
SELECT 'varve' catalog_name, nspname schema_name, 'varve' schema_owner FROM pg_catalog.pg_namespace;

information_schema.tables =>
SELECT 'varve' table_catalog, 'public' table_schema, relname table_name, 'BASE TABLE' table_type FROM pg_catalog.pg_class;

information_schema.columns =>
SELECT 'varve' table_catalog, 'public' table_schema, relname table_name, attname column_name, attnum ordinal_position,
  NULL column_default, CASE attnum WHEN 1 THEN 'NO' ELSE 'YES' END is_nullable, sql_name data_type, typname udt_name
FROM pg_catalog.varve_columns JOIN pg_catalog.varve_types ON oid = atttypid;

pg_catalog.pg_database =>
SELECT 1 oid, 'varve' datname, 10 datdba, 6 AS encoding, 'C.UTF-8' datcollate, 'C.UTF-8' datctype, NULL daticulocale,
  'c' datlocprovider, false datistemplate, true datallowconn;

pg_catalog.pg_namespace =>
SELECT *, 10 nspowner FROM (VALUES (11, 'pg_catalog'), (2200, 'public'), (13000, 'information_schema')) n (oid, nspname);

pg_catalog.pg_class =>
SELECT attrelid oid, relname, 2200 relnamespace, 10 relowner, 'r' relkind, 'p' relpersistence, 'd' relreplident,
  0 relam, 0 relchecks, 0 reloftype, 0 reltablespace, 0 reltoastrelid, false relhasindex, false relhasrules,
  false relhastriggers, false relrowsecurity, false relforcerowsecurity, false relispartition, false relhassubclass
FROM pg_catalog.varve_columns WHERE attnum = 1;

pg_catalog.pg_attribute =>
SELECT attrelid, attname, atttypid, attnum, typlen attlen, -1 atttypmod, attnum = 1 attnotnull, false atthasdef, false attisdropped,
  '' attidentity, '' attgenerated, CASE typlen WHEN -1 THEN 'x' ELSE 'p' END attstorage, '' attcompression, -1 attstattarget, 0 attcollation
FROM pg_catalog.varve_columns JOIN pg_catalog.varve_types ON oid = atttypid;

pg_catalog.pg_description =>
SELECT attrelid objoid, 1259 classoid, attnum objsubid, description FROM pg_catalog.varve_columns WHERE description IS NOT NULL;

pg_catalog.pg_type =>
SELECT oid, typname, 11 typnamespace, typlen, 'b' typtype, false typnotnull, -1 typtypmod, 0 typbasetype, 0 typrelid, 0 typcollation, 0 typarray
FROM pg_catalog.varve_types;

pg_catalog.pg_settings =>
SELECT * FROM (VALUES ('default_transaction_isolation', current_setting('default_transaction_isolation')), ('max_index_keys', '32')) s (name, setting);

pg_catalog.pg_am => SELECT 0 oid, '' amname WHERE false;
pg_catalog.pg_attrdef => SELECT 0 adrelid, 0 adnum, '' adbin WHERE false;
pg_catalog.pg_collation => SELECT 0 oid, '' collname WHERE false;

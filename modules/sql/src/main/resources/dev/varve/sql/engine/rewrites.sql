-- What the tested tools ask of the catalog in forms that the engine lacks, as FORM => ITS MEANING HERE.
-- A form that ends in __ is the start of a whole statement.

OPERATOR(pg_catalog.~) => ~;
COLLATE pg_catalog.default => ;
'pg_class'::regclass => 1259;
pg_catalog.pg_table_is_visible(c.oid) => true;
pg_catalog.pg_get_userbyid(c.relowner) => 'varve';
pg_catalog.pg_get_userbyid(n.nspowner) => 'varve';
pg_catalog.pg_get_userbyid(d.datdba) => 'varve';
pg_catalog.pg_encoding_to_char(d.encoding) => 'UTF8';
pg_catalog.format_type(a.atttypid, a.atttypmod) => (SELECT sql_name FROM pg_catalog.varve_types t WHERE t.oid = a.atttypid);
pg_catalog.col_description(a.attrelid, a.attnum) =>
  (SELECT description FROM pg_catalog.pg_description WHERE objoid = a.attrelid AND objsubid = a.attnum);

-- No table has a known size, a comment, options, a type, defaults or grants, and no schema is temporary.
pg_catalog.pg_size_pretty(pg_catalog.pg_table_size(c.oid)) => NULL;
pg_catalog.obj_description(c.oid, 'pg_class') => NULL;
pg_catalog.array_to_string(c.reloptions || array(select 'toast.' || x from pg_catalog.unnest(tc.reloptions) x), ', ') => '';
c.reloftype::pg_catalog.regtype::pg_catalog.text => NULL;
pg_catalog.pg_get_expr(d.adbin, d.adrelid, true) => NULL;
pg_catalog.pg_get_expr(d.adbin, d.adrelid) => NULL;
pg_get_expr(d.adbin, d.adrelid) => NULL;
pg_catalog.pg_get_expr(def.adbin, def.adrelid) => NULL;
pg_catalog.array_to_string(d.datacl, E'\n') => NULL;
(pg_catalog.current_schemas(true))[1] => 'pg_catalog';

-- psql's \d asks for a table's row policies, statistics, publications, parents and children.
SELECT pol.polname, pol.polpermissive, __ => SELECT NULL WHERE false;
SELECT oid, stxrelid::pg_catalog.regclass, __ => SELECT NULL WHERE false;
SELECT pubname, NULL, NULL FROM pg_catalog.pg_publication __ => SELECT NULL WHERE false;
SELECT c.oid::pg_catalog.regclass FROM pg_catalog.pg_class c, pg_catalog.pg_inherits __ => SELECT NULL WHERE false;
SELECT c.oid::pg_catalog.regclass, c.relkind, inhdetachpending, __ => SELECT NULL WHERE false;

-- JDBC asks for keys and indexes, of which none are declared.
SELECT result.TABLE_CAT AS "TABLE_CAT", result.TABLE_SCHEM AS "TABLE_SCHEM", __ =>
  SELECT '' "TABLE_CAT", '' "TABLE_SCHEM", '' "TABLE_NAME", '' "COLUMN_NAME", 0 "KEY_SEQ", '' "PK_NAME" WHERE false;
SELECT current_database() AS "PKTABLE_CAT", pkn.nspname AS "PKTABLE_SCHEM", __ =>
  SELECT '' "PKTABLE_CAT", '' "PKTABLE_SCHEM", '' "PKTABLE_NAME", '' "PKCOLUMN_NAME", '' "FKTABLE_CAT", '' "FKTABLE_SCHEM",
    '' "FKTABLE_NAME", '' "FKCOLUMN_NAME", 0 "KEY_SEQ", 0 "UPDATE_RULE", 0 "DELETE_RULE", '' "FK_NAME", '' "PK_NAME", 0 "DEFERRABILITY" WHERE false;
SELECT tmp.TABLE_CAT AS "TABLE_CAT", tmp.TABLE_SCHEM AS "TABLE_SCHEM", __ =>
  SELECT '' "TABLE_CAT", '' "TABLE_SCHEM", '' "TABLE_NAME", false "NON_UNIQUE", '' "INDEX_QUALIFIER", '' "INDEX_NAME", 0 "TYPE",
    0 "ORDINAL_POSITION", '' "COLUMN_NAME", '' "ASC_OR_DESC", 0 "CARDINALITY", 0 "PAGES", '' "FILTER_CONDITION", '' "REMARKS" WHERE false;

-- JDBC asks for the types, the longest name, and the keywords that are not the standard's.
SELECT typinput='pg_catalog.array_in'::regproc as is_array, typtype, typname, pg_type.oid FROM pg_catalog.pg_type __ =>
  SELECT false is_array, typtype, typname, oid FROM pg_catalog.pg_type;
SELECT t.typlen FROM pg_catalog.pg_type t, pg_catalog.pg_namespace n WHERE t.typnamespace=n.oid AND t.typname='name' __ => SELECT 64 typlen;
SELECT string_agg(word, ',') FROM pg_catalog.pg_get_keywords() WHERE word <> ALL __ => SELECT 'do,ilike,isnull,limit,notnull,offset,returning,variadic';

-- psqlODBC asks for keys and indexes too.
SELECT ta.attname, ia.attnum, ic.relname, n.nspname, __ => SELECT '' attname, 0 attnum, '' relname, '' nspname, '' relname WHERE false;
SELECT 'varve'::name AS "PKTABLE_CAT", n2.nspname AS "PKTABLE_SCHEM", __ =>
  SELECT '' "PKTABLE_CAT", '' "PKTABLE_SCHEM", '' "PKTABLE_NAME", '' "PKCOLUMN_NAME", '' "FKTABLE_CAT", '' "FKTABLE_SCHEM",
    '' "FKTABLE_NAME", '' "FKCOLUMN_NAME", 0 "KEY_SEQ", 0 "UPDATE_RULE", 0 "DELETE_RULE", '' "FK_NAME", '' "PK_NAME", 0 "DEFERRABILITY" WHERE false;
SELECT c.relname, i.indkey, i.indisunique, __ =>
  SELECT '' relname, '' indkey, false indisunique, false indisclustered, '' amname, false relhasrules, '' nspname, 0 oid, 0 relhasoids, '' indoption WHERE false;

-- SQLAlchemy, which Superset uses, asks for sequences, domains, enums, keys, indexes and constraints. No connection has a process.
pg_backend_pid() => NULL;
(SELECT json_build_object('always', a.attidentity = 'a', 'start', s.seqstart, 'increment', s.seqincrement, 'minvalue', s.seqmin,
    'maxvalue', s.seqmax, 'cache', s.seqcache, 'cycle', s.seqcycle)
  FROM pg_catalog.pg_sequence s JOIN pg_catalog.pg_class c ON s.seqrelid = c."oid"
  WHERE c.relkind = 'S' AND a.attidentity != ''
    AND s.seqrelid = pg_catalog.pg_get_serial_sequence(a.attrelid::regclass::text, a.attname)::regclass::oid) => NULL;
SELECT t.typname AS "name", pg_catalog.format_type(t.typbasetype, __ => SELECT NULL WHERE false;
SELECT t.typname AS "name", pg_catalog.pg_type_is_visible(t.oid) AS "visible", n.nspname AS "schema", e.enumlabel __ => SELECT NULL WHERE false;
SELECT a.attname FROM pg_attribute a JOIN (SELECT unnest(ix.indkey) __ => SELECT NULL WHERE false;
SELECT conname FROM pg_catalog.pg_constraint r __ => SELECT NULL WHERE false;
SELECT r.conname, pg_catalog.pg_get_constraintdef(r.oid, true) __ => SELECT NULL WHERE false;
SELECT i.relname AS relname, ix.indisunique, ix.indexprs, __ => SELECT NULL WHERE false;
SELECT cons.conname AS name, cons.conkey AS key, __ => SELECT NULL WHERE false;
SELECT cons.conname AS name, pg_get_constraintdef(cons.oid) __ => SELECT NULL WHERE false;

-- The key store. Running this again changes nothing.
CREATE SCHEMA IF NOT EXISTS varve_seal;

-- One row. The secret keys the hashes and signs the steps, and is wrapped under the master key.
CREATE TABLE IF NOT EXISTS varve_seal.store (
  format int PRIMARY KEY CHECK (format = 1),
  origin uuid NOT NULL,
  secret bytea NOT NULL,
  grace_seconds bigint NOT NULL
);

-- A row is never deleted, so a subject that has none was not erased. It is scrubbed once no file
-- holds an older version of it.
CREATE TABLE IF NOT EXISTS varve_seal.keys (
  subject uuid PRIMARY KEY,
  wrapped bytea,
  state text NOT NULL DEFAULT 'LIVE',
  scrubbed boolean NOT NULL DEFAULT false
) PARTITION BY HASH (subject);
CREATE INDEX IF NOT EXISTS unscrubbed ON varve_seal.keys (subject)
  WHERE state = 'DESTROYED' AND NOT scrubbed;

CREATE TABLE IF NOT EXISTS varve_seal.hashes (
  subject uuid,
  hash bytea,
  PRIMARY KEY (subject, hash)
) PARTITION BY HASH (subject);
CREATE INDEX IF NOT EXISTS by_hash ON varve_seal.hashes (hash);

CREATE TABLE IF NOT EXISTS varve_seal.steps (
  subject uuid,
  at timestamptz,
  action text NOT NULL,
  reference text NOT NULL,
  who text NOT NULL,
  PRIMARY KEY (subject, at)
);

-- Scrubbing locks a table while it rewrites it, so each holds a small share.
DO $$ BEGIN
  FOR n IN 0..31 LOOP
    EXECUTE format(
      'CREATE TABLE IF NOT EXISTS varve_seal.keys_%1$s PARTITION OF varve_seal.keys
         FOR VALUES WITH (MODULUS 32, REMAINDER %1$s);
       CREATE TABLE IF NOT EXISTS varve_seal.hashes_%1$s PARTITION OF varve_seal.hashes
         FOR VALUES WITH (MODULUS 32, REMAINDER %1$s)', n);
  END LOOP;
END $$;

-- ANALYZE would copy samples of these into pg_statistic.
ALTER TABLE varve_seal.keys ALTER wrapped SET STATISTICS 0;
ALTER TABLE varve_seal.hashes ALTER hash SET STATISTICS 0;

-- Creates one reservation store, and a role that can neither delete its rows nor alter its table.
-- Run as an administrator: STORE_PASSWORD=... psql --set name=leafsign --file create-store.sql
\set ON_ERROR_STOP on
\getenv password STORE_PASSWORD

-- A replica refuses a password with more iterations. This changes only the present session.
DO $$ BEGIN
    PERFORM set_config(name, least(setting::integer, 100000)::text, false) FROM pg_settings WHERE name = 'scram_iterations';
END $$;
CREATE ROLE :"name" LOGIN PASSWORD :'password';
CREATE DATABASE :"name";
REVOKE ALL ON DATABASE :"name" FROM PUBLIC;
GRANT CONNECT ON DATABASE :"name" TO :"name";

\connect :name
CREATE TABLE public.leafsign_objects (name text PRIMARY KEY, version text NOT NULL, bytes bytea NOT NULL)
    WITH (fillfactor = 50, vacuum_truncate = false);
GRANT SELECT, INSERT, UPDATE ON public.leafsign_objects TO :"name";

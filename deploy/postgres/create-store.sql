-- Creates one reservation store, and a role that can neither delete its rows nor alter its table.
-- Run as an administrator: STORE_PASSWORD=... psql --set name=leafsign --file create-store.sql
\set ON_ERROR_STOP on
\getenv password STORE_PASSWORD

CREATE ROLE :"name" LOGIN PASSWORD :'password';
CREATE DATABASE :"name";
REVOKE ALL ON DATABASE :"name" FROM PUBLIC;
GRANT CONNECT ON DATABASE :"name" TO :"name";

\connect :name
CREATE TABLE public.leafsign_objects (name text PRIMARY KEY, version text NOT NULL, bytes bytea NOT NULL)
    WITH (fillfactor = 50, vacuum_truncate = false);
GRANT SELECT, INSERT, UPDATE ON public.leafsign_objects TO :"name";

"""Reservation stores in a real PostgreSQL server, each behind a proxy that injects the faults of `StoreFault`."""

import asyncio
import os
import shutil
import signal
import subprocess
import tempfile
from contextlib import closing, suppress
from pathlib import Path

from stores import CLIENT_NAMES, WRITE_DELAY_S, Objects, Store, StoreFault

TABLE = "leafsign_objects"
COLUMNS = "(name text PRIMARY KEY, version text NOT NULL, bytes bytea NOT NULL)"
# PostgreSQL does not run as root.
NOBODY_ID = 65_534


class PostgresServer:
    """Listens only on a Unix socket. Each store is one database."""

    def __init__(self) -> None:
        self.directory = Path(tempfile.mkdtemp(prefix="independent-check-postgres-"))
        self.database_count = 0
        user = NOBODY_ID if os.geteuid() == 0 else None
        os.chown(self.directory, user or -1, -1)
        data = ("-D", self.directory / "data")
        initdb = ("initdb", *data, "--username=postgres", "--auth=trust", "--no-locale", "--no-sync")
        subprocess.run(initdb, user=user, cwd=self.directory, stdout=subprocess.DEVNULL, check=True)
        server = ("postgres", *data, "-h", "", "-k", self.directory, "-c", "max_connections=500")
        self._process = subprocess.Popen(server, user=user, cwd=self.directory, stderr=subprocess.DEVNULL)
        while subprocess.run(("pg_isready", "--quiet", "--host", self.directory), check=False).returncode:
            if self._process.poll() is not None:
                raise RuntimeError(f"postgres exited with status {self._process.returncode}")
        self.run_sql("postgres", "".join(f'CREATE ROLE "{name}" LOGIN SUPERUSER;' for name in CLIENT_NAMES))

    def run_sql(self, database: str, statements: str) -> str:
        options = ("--no-psqlrc", "--quiet", "--tuples-only", "--no-align", "--set", "ON_ERROR_STOP=on")
        command = ("psql", *options, "--host", self.directory, database, "postgres")
        return subprocess.run(command, input=statements, stdout=subprocess.PIPE, text=True, check=True).stdout

    def close(self) -> None:
        self._process.send_signal(signal.SIGQUIT)
        self._process.wait()
        shutil.rmtree(self.directory)


class PostgresStore(Store):
    """`StoreFault.STALE_READS` has no effect."""

    def __init__(self, server: PostgresServer, url_host: str) -> None:
        server.database_count += 1
        self._server, self._database = server, f"store_{server.database_count}"
        server.run_sql("postgres", f"CREATE DATABASE {self._database}")
        server.run_sql(self._database, f"CREATE TABLE {TABLE} {COLUMNS}")
        super().__init__(url_host)
        self.url = f"postgres://{url_host}:{self.port}/{self._database}?sslmode=disable"

    def read_objects(self) -> Objects:
        """An object is its whole row, in the text format of COPY."""
        rows = self._server.run_sql(self._database, f"COPY {TABLE} TO STDOUT").splitlines()
        return {name: row.encode() for row in rows if "probe" not in (name := row.split("\t")[0])}

    def replace_objects(self, objects: Objects) -> None:
        rows = "".join(f"{row.decode()}\n" for row in objects.values())
        statements = f"BEGIN; LOCK {TABLE}; DELETE FROM {TABLE}; COPY {TABLE} FROM STDIN;\n{rows}\\.\nCOMMIT;"
        self._server.run_sql(self._database, statements)

    async def _serve_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        server_reader, server_writer = await asyncio.open_unix_connection(self._server.directory / ".s.PGSQL.5432")
        loses_response = False

        async def forward_responses() -> None:
            with closing(writer), suppress(OSError):
                while (chunk := await server_reader.read(1 << 16)) and not loses_response:
                    writer.write(chunk)

        responses = asyncio.create_task(forward_responses())
        with closing(server_writer), suppress(OSError, asyncio.IncompleteReadError):
            length = await reader.readexactly(4)
            startup = await reader.readexactly(int.from_bytes(length) - 4)
            server_writer.write(length + startup)
            parameters = startup[4:].split(b"\0")
            client_fault = self._faults[parameters[parameters.index(b"user") + 1].decode()]
            is_write_by_statement: dict[bytes, bool] = {}
            while True:
                header = await reader.readexactly(5)
                body = await reader.readexactly(int.from_bytes(header[1:]) - 4)
                # Parse starts with a statement's name and text, and Bind with a portal's and a statement's name.
                first, second, *_ = (body[:200] + b"\0").split(b"\0")
                if header[:1] == b"P":
                    # Unnamed statements share the empty name.
                    is_write_by_statement[first] = second.startswith((b"INSERT", b"UPDATE"))
                fault = StoreFault(client_fault.value)
                if fault == StoreFault.NEVER_ANSWERS:
                    await reader.read()
                if fault in (StoreFault.NEVER_ANSWERS, StoreFault.CLOSES_CONNECTIONS):
                    break
                if header[:1] == b"B" and is_write_by_statement.get(second):
                    loses_response = fault == StoreFault.LOSES_WRITE_RESPONSES
                    if fault == StoreFault.DELAYS_WRITES:
                        await asyncio.sleep(WRITE_DELAY_S)
                    if fault == StoreFault.REFUSES_WRITES or not self._admit_write(body):
                        # The server answers an unknown statement's name with an error.
                        body = first + b"\0?" + body[len(first) + 1 :]
                        header = b"B" + (len(body) + 4).to_bytes(4)
                server_writer.write(header + body)
        await responses

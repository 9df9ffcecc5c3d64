"""Reservation stores: in-memory mocks of S3's GET and conditional PUT on loopback, with faults."""

import asyncio
import hashlib
import http.client
import json
import multiprocessing
import re
import socket
from contextlib import closing, suppress
from enum import IntEnum

# Requests of the check itself use this path, and bypass every fault and condition.
CONTROL_PATH = "/control"
# The access key IDs and database roles, by which a store distinguishes its clients.
CLIENT_NAMES = ("operator", *(f"ledger-{slot}" for slot in range(8)))
# Above the timeout of a store request.
WRITE_DELAY_S = 3
UNLIMITED = -1

# A store's content, by object name.
Objects = dict[str, bytes]


class StoreFault(IntEnum):
    NONE = 0
    CLOSES_CONNECTIONS = 1
    NEVER_ANSWERS = 2
    REFUSES_WRITES = 3
    # Reads return the objects as they were when the fault began.
    STALE_READS = 4
    # Writes take effect, and then the connection closes.
    LOSES_WRITE_RESPONSES = 5
    # A write is evaluated `WRITE_DELAY_S` after it arrived, even if its client has given up.
    DELAYS_WRITES = 6


def create_store_environment(client_name: str) -> dict[str, str]:
    """Explicit credentials also keep a process from asking an instance metadata service."""
    return {"AWS_ACCESS_KEY_ID": client_name, "AWS_SECRET_ACCESS_KEY": "check", "PGUSER": client_name}


class Store:
    """Runs in a child process, so that the clients' threads do not delay it."""

    def __init__(self, url_host: str = "127.0.0.1") -> None:
        """`url_host` is the address at which replicas reach the store, which itself listens on loopback."""
        self._listener = socket.create_server(("127.0.0.1", 0), backlog=1024)
        self.port: int = self._listener.getsockname()[1]
        self.url = f"s3://reservations/check?endpoint=http://{url_host}:{self.port}"
        self._faults = {name: multiprocessing.RawValue("i", StoreFault.NONE) for name in CLIENT_NAMES}
        self._head_write_limit = multiprocessing.RawValue("i", UNLIMITED)
        self._refused_head_write_count = multiprocessing.RawValue("i", 0)
        self._objects: Objects = {}
        self._visible_objects: Objects = {}
        self._process = multiprocessing.get_context("fork").Process(
            target=lambda: asyncio.run(self._serve_requests()), daemon=True
        )
        self._process.start()

    def set_fault(self, fault: StoreFault, client_name: str | None = None) -> None:
        """Applies to every request of `client_name`, or of all clients, that the store handles after this returns."""
        for name in [client_name] if client_name else CLIENT_NAMES:
            self._faults[name].value = fault
        self.read_objects()

    def limit_head_writes(self, write_count: int) -> None:
        """Refuses every write of a head after the next `write_count`, which may be `UNLIMITED`."""
        self._head_write_limit.value = write_count

    def has_refused_head_write(self) -> bool:
        return bool(self._refused_head_write_count.value)

    def read_objects(self) -> Objects:
        """Leaves out the objects with which replicas probe the store."""
        return {
            name: content for name, content in decode_objects(self._call_control("GET")).items() if "probe" not in name
        }

    def replace_objects(self, objects: Objects) -> None:
        self._call_control("PUT", encode_objects(objects))

    def close(self) -> None:
        self._process.kill()
        self._process.join()

    def _admit_write(self, object_name: bytes) -> bool:
        """`object_name` may be any bytes that contain the name."""
        if b"head-" not in object_name or self._head_write_limit.value == UNLIMITED:
            return True
        if self._head_write_limit.value == 0:
            self._refused_head_write_count.value += 1
            return False
        self._head_write_limit.value -= 1
        return True

    def _call_control(self, method: str, body: bytes = b"") -> bytes:
        with closing(http.client.HTTPConnection("127.0.0.1", self.port, timeout=30)) as connection:
            connection.request(method, CONTROL_PATH, body)
            return connection.getresponse().read()

    async def _serve_requests(self) -> None:
        parent = multiprocessing.parent_process()
        assert parent is not None, "the store must run in a child process"
        async with await asyncio.start_server(self._serve_connection, sock=self._listener, backlog=1024):
            await asyncio.to_thread(parent.join)

    async def _serve_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        # A reverted client can send the middle of a request on an open connection, which causes a `ValueError`.
        with closing(writer), suppress(OSError, ValueError, asyncio.IncompleteReadError):
            while True:
                request_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
                method, path, _ = request_line.split()
                headers = {name.lower(): value for name, value in (line.split(": ", 1) for line in lines)}
                body = await reader.readexactly(int(headers.get("content-length", 0)))
                client = re.search(r"Credential=([^/]+)/", headers.get("authorization", ""))
                fault = StoreFault(self._faults[client[1]].value) if client else StoreFault.NONE
                if fault == StoreFault.NEVER_ANSWERS:
                    await reader.read()
                if fault in (StoreFault.NEVER_ANSWERS, StoreFault.CLOSES_CONNECTIONS):
                    return
                if method == "PUT" and fault == StoreFault.DELAYS_WRITES:
                    await asyncio.sleep(WRITE_DELAY_S)
                response = self._handle_request(method, path, headers, body, fault)
                if all(other.value != StoreFault.STALE_READS for other in self._faults.values()):
                    self._visible_objects = dict(self._objects)
                if method == "PUT" and fault == StoreFault.LOSES_WRITE_RESPONSES:
                    return
                writer.write(response)

    def _handle_request(self, method: str, path: str, headers: dict[str, str], body: bytes, fault: StoreFault) -> bytes:
        if path == CONTROL_PATH:
            if method == "PUT":
                self._objects = decode_objects(body)
            return format_response(200, encode_objects(self._objects))
        if method == "GET":
            content = (self._visible_objects if fault == StoreFault.STALE_READS else self._objects).get(path)
            return format_error(404, "NoSuchKey") if content is None else format_object(content, headers.get("range"))
        if method != "PUT" or fault == StoreFault.REFUSES_WRITES or not self._admit_write(path.encode()):
            return format_error(403, "AccessDenied")
        current = self._objects.get(path)
        if "if-match" in headers and current is None:
            return format_error(404, "NoSuchKey")
        if current is not None and (
            "if-none-match" in headers or headers.get("if-match") not in (None, compute_etag(current))
        ):
            return format_error(412, "PreconditionFailed")
        self._objects[path] = body
        return format_response(200, b"", body)


def encode_objects(objects: Objects) -> bytes:
    return json.dumps({name: content.hex() for name, content in objects.items()}).encode()


def decode_objects(document: bytes) -> Objects:
    return {name: bytes.fromhex(content) for name, content in json.loads(document).items()}


def compute_etag(content: bytes) -> str:
    return f'"{hashlib.sha256(content).hexdigest()[:32]}"'


def format_object(content: bytes, byte_range: str | None) -> bytes:
    """`byte_range` has the form `bytes=FIRST-LAST`."""
    if byte_range is None:
        return format_response(200, content, content)
    first, last = map(int, byte_range.removeprefix("bytes=").split("-"))
    last = min(last, len(content) - 1)
    content_range = f"Content-Range: bytes {first}-{last}/{len(content)}\r\n"
    return format_response(206, content[first : last + 1], content, content_range)


def format_response(status: int, body: bytes, content: bytes = b"", extra_headers: str = "") -> bytes:
    """`content` is the object that the ETag describes."""
    return (
        f"HTTP/1.1 {status} {http.client.responses[status]}\r\nContent-Length: {len(body)}\r\n"
        f"ETag: {compute_etag(content)}\r\nLast-Modified: Thu, 01 Jan 1970 00:00:00 GMT\r\n{extra_headers}\r\n"
    ).encode() + body


def format_error(status: int, code: str) -> bytes:
    return format_response(status, f"<Error><Code>{code}</Code></Error>".encode())

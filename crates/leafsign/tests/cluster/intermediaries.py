"""A proxy, a load balancer or a gateway on loopback, for networks.rs and examples.rs.

Prints its port, appends one line per tunnel or request to --log, and exits when its input closes.
"""

import argparse
import base64
import http.client
import http.server
import select
import socket
import socketserver
import ssl
import sys
import threading
from pathlib import Path

# The only name that the proxies resolve, so that a client cannot reach it without them.
PROXIED_HOST = "signer.invalid"
EXPECTED_CREDENTIALS = [
    f"Basic {base64.b64encode(text).decode()}" for text in (b"user:p@ss", rb"CORP\user:p@ss")
]
SOCKS_NO_AUTHENTICATION = 0


def write_log(line: str) -> None:
    with args.log.open("a") as file:
        file.write(line + "\n")


def connect_to_target(host: str, port: int) -> socket.socket:
    write_log(f"tunnel {host}")
    if host not in (PROXIED_HOST, "127.0.0.1"):
        raise OSError(f"unexpected host {host}")
    return socket.create_connection(("127.0.0.1", port))


def relay_bytes(client: socket.socket, target: socket.socket) -> None:
    while True:
        for source in select.select([client, target], [], [])[0]:
            if not (chunk := source.recv(1 << 16)):
                return
            (target if source is client else client).sendall(chunk)


def stall_upload(first_byte: int) -> None:
    """Blocks if --stalled-bytes has first_byte, until an upload starts with a greater byte."""
    if first_byte in args.stalled_bytes:
        write_log(f"stall {first_byte}")
        stall_end.wait()
    elif first_byte > max(args.stalled_bytes):
        stall_end.set()


class SocksProxy(socketserver.StreamRequestHandler):
    def handle(self) -> None:
        if SOCKS_NO_AUTHENTICATION not in self.rfile.read(self.rfile.read(2)[1]):
            self.wfile.write(b"\x05\xff")
            return
        self.wfile.write(b"\x05\x00")
        host = self.rfile.read(self.rfile.read(5)[4]).decode()
        with connect_to_target(host, int.from_bytes(self.rfile.read(2), "big")) as target:
            self.wfile.write(b"\x05\x00\x00\x01" + bytes(6))
            relay_bytes(self.connection, target)


class HttpProxy(http.server.BaseHTTPRequestHandler):
    def do_CONNECT(self) -> None:
        if self.headers["Proxy-Authorization"] not in EXPECTED_CREDENTIALS:
            self.send_error(407)
            return
        host, port = self.path.rsplit(":", 1)
        try:
            target = connect_to_target(host, int(port))
        except OSError:
            self.send_error(502)
            return
        self.send_response(200)
        self.end_headers()
        with target:
            relay_bytes(self.connection, target)


class LoadBalancer(http.server.BaseHTTPRequestHandler):
    """Speaks only HTTP/1.1, and answers with an HTML 502 while --backend is down."""

    protocol_version = "HTTP/1.1"

    def forward_request(self) -> None:
        write_log(f"{self.command} {self.path} from port {self.client_address[1]}")
        required_headers = ["Host", "User-Agent"] + ["Content-Length"] * (self.command != "GET")
        if any(name not in self.headers for name in required_headers):
            self.send_error(400)
            return
        body = self.rfile.read(int(self.headers.get("Content-Length", "0")))
        if body and args.stalled_bytes:
            stall_upload(body[0])
        context = ssl.create_default_context(cafile=args.backend_ca_file)
        backend = http.client.HTTPSConnection(args.backend, context=context)
        try:
            backend.request(self.command, self.path, body, dict(self.headers))
            response = backend.getresponse()
            reply = response.read()
        except OSError:
            self.send_error(502)
            return
        finally:
            backend.close()
        self.send_response(response.status)
        self.send_header("Content-Length", str(len(reply)))
        self.end_headers()
        self.wfile.write(reply)

    do_GET = do_POST = forward_request


class Gateway(http.server.BaseHTTPRequestHandler):
    """Answers every request itself, with --status and a page in Latin-1."""

    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["Content-Length"]))
        page = "indisponible, réessayez".encode("latin-1")
        self.send_response(args.status)
        self.send_header("Content-Type", "text/html")
        self.send_header("Content-Length", str(len(page)))
        self.end_headers()
        self.wfile.write(page)


class Server(socketserver.ThreadingTCPServer):
    daemon_threads = True
    request_queue_size = 128


HANDLERS: dict[str, type[socketserver.BaseRequestHandler]] = {
    "socks": SocksProxy,
    "proxy": HttpProxy,
    "balancer": LoadBalancer,
    "gateway": Gateway,
}

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("kind", choices=HANDLERS)
parser.add_argument("--log", type=Path, required=True)
parser.add_argument("--certificate", help="a PEM file with the certificate and its key")
parser.add_argument("--tls-1-2", action="store_true")
parser.add_argument("--backend")
parser.add_argument("--backend-ca-file")
parser.add_argument("--status", type=int)
parser.add_argument("--stalled-bytes", type=int, nargs="+")
args = parser.parse_args()
stall_end = threading.Event()

server = Server(("127.0.0.1", 0), HANDLERS[args.kind])
if args.certificate:
    server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server_context.load_cert_chain(args.certificate)
    if args.tls_1_2:
        server_context.maximum_version = ssl.TLSVersion.TLSv1_2
    server.socket = server_context.wrap_socket(
        server.socket, server_side=True, do_handshake_on_connect=False
    )
threading.Thread(target=server.serve_forever, daemon=True).start()
print(server.server_address[1], flush=True)
sys.stdin.read()

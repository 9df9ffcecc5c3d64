"""Linux namespaces in which a copy of a cluster runs at the original's addresses, paths and process IDs.

Run as a program, this file forwards TCP connections between network namespaces.
"""

import ctypes
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

# These addresses exist only inside sandboxes.
HOST_ADDRESS, GUEST_ADDRESS = "192.168.99.1", "192.168.99.2"
CLONE_NEWNET = 0x4000_0000


class Endpoint(NamedTuple):
    """An address in the network namespace of the process `pid`."""

    pid: int
    host: str
    port: int


class Sandbox:
    """Closing the sandbox, or the end of this process, kills every process in it."""

    def __init__(self, state_directory: Path, mount_point: Path) -> None:
        """Processes in the sandbox see `state_directory` at `mount_point`."""
        self.state_directory = state_directory
        setup = f'ip link set lo up && mount --bind "{state_directory}" "{mount_point}" && echo ready'
        command = ["unshare", "--net", "--pid", "--fork", "--mount-proc", "sh", "-c"]
        # With SIGCHLD ignored, the namespace's first process leaves no zombies.
        command.append(f"{setup} && exec env --ignore-signal=CHLD cat")
        self._holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        if not self._holder.stdout or self._holder.stdout.readline() != b"ready\n":
            raise RuntimeError(f"{command} failed; a sandbox needs root")
        self.pid = int(Path(f"/proc/{self._holder.pid}/task/{self._holder.pid}/children").read_text())
        self.command_prefix = [find_program("nsenter"), f"--target={self.pid}", "--net", "--mount", "--pid"]
        self.command_prefix.append(f"--wdns={state_directory.parent}")
        self._forwarders: dict[str, subprocess.Popen[bytes]] = {}
        self._processes: list[subprocess.Popen[bytes]] = []

    def run_script(self, script: str) -> str:
        result = subprocess.run(
            [*self.command_prefix, "sh", "-ec", script], capture_output=True, text=True, check=False
        )
        if result.returncode:
            raise RuntimeError(f"`{script}` exited with status {result.returncode}: {result.stderr[-2000:]}")
        return result.stdout

    def start_script(self, script: str) -> subprocess.Popen[bytes]:
        with self.state_directory.with_suffix(".log").open("ab") as log:
            command = [*self.command_prefix, "sh", "-ec", script]
            self._processes.append(subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log))
        return self._processes[-1]

    def set_route(self, name: str, route: tuple[Endpoint, Endpoint] | None) -> None:
        """Forwards connections from the first endpoint of `route` to its second. `None` closes them."""
        if route is None and name in self._forwarders:
            self._forwarders[name].kill()
            self._forwarders.pop(name).communicate()
        elif route and name not in self._forwarders:
            command = [sys.executable, "-I", "-S", __file__, json.dumps(route)]
            forwarder = self._forwarders[name] = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.PIPE
            )
            if not forwarder.stdout or not forwarder.stdout.readline():
                raise RuntimeError(f"the forwarder of {route} did not start")

    def close(self) -> None:
        # `nsenter` stops when its child does, and the namespace ends only once it has reaped that child.
        for process in self._processes:
            process.send_signal(signal.SIGCONT)
        if self._holder.returncode is None:
            self._holder.communicate()
        for name in list(self._forwarders):
            self.set_route(name, None)
        for process in self._processes:
            process.wait()


def find_program(name: str) -> str:
    if path := shutil.which(name):
        return path
    raise FileNotFoundError(f"the program {name} is not in PATH")


def enter_network_namespace(pid: int) -> None:
    """Affects only the calling thread."""
    with open(f"/proc/{pid}/ns/net") as namespace:
        if ctypes.CDLL(None, use_errno=True).setns(namespace.fileno(), CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), f"setns into the network namespace of process {pid} failed")


def copy_bytes(reader: socket.socket, writer: socket.socket) -> None:
    with suppress(OSError):
        writer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while chunk := reader.recv(1 << 16):
            writer.sendall(chunk)
    for connection in (reader, writer):
        with suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)


def forward_connection(incoming: socket.socket, target: Endpoint) -> None:
    with incoming, suppress(OSError), socket.create_connection((target.host, target.port)) as outgoing:
        threading.Thread(target=copy_bytes, args=(outgoing, incoming), daemon=True).start()
        copy_bytes(incoming, outgoing)


def accept_connections(listener: socket.socket, target: Endpoint) -> None:
    enter_network_namespace(target.pid)
    while True:
        threading.Thread(target=forward_connection, args=(listener.accept()[0], target), daemon=True).start()


def run_forwarder(source: Endpoint, target: Endpoint) -> None:
    """Runs until the standard input closes."""
    with ThreadPoolExecutor(1, initializer=enter_network_namespace, initargs=(source.pid,)) as pool:
        listener = pool.submit(socket.create_server, (source.host, source.port), backlog=1024).result()
    threading.Thread(target=accept_connections, args=(listener, target), daemon=True).start()
    print("ready", flush=True)
    sys.stdin.read()
    os._exit(0)


if __name__ == "__main__":
    run_forwarder(*(Endpoint(*fields) for fields in json.loads(sys.argv[1])))

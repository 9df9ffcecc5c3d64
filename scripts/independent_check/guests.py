"""Groups of nodes whose memory, disks and open connections can be saved and resumed: with CRIU, or in QEMU."""

import json
import re
import shlex
import shutil
import socket
import subprocess
from pathlib import Path
from typing import Any, Protocol

from cluster import Node, wait_until
from sandbox import GUEST_ADDRESS, HOST_ADDRESS, Sandbox, find_program
from stores import create_store_environment

TOOLS_DIRECTORY = Path("target/tools/snapshots")
# The nodes' first process ID, above those of the programs that a sandbox runs before it resumes them.
FIRST_GUEST_PID = 10_000


class Guest(Protocol):
    def create_network(self, sandbox: Sandbox) -> None: ...

    def start_nodes(self, sandbox: Sandbox, nodes: list[Node]) -> None: ...

    def save_snapshot(self, sandbox: Sandbox, directory: Path) -> None:
        """The nodes keep running. `directory` gets `state`, the state directory for a sandbox that resumes them."""

    def resume_snapshot(self, sandbox: Sandbox, directory: Path) -> None: ...


def find_tool(name: str) -> Path:
    if not (TOOLS_DIRECTORY / name).exists():
        raise FileNotFoundError(f"{TOOLS_DIRECTORY / name} is missing; run scripts/install-snapshot-tools")
    return (TOOLS_DIRECTORY / name).resolve()


def format_node_command(node: Node) -> str:
    variables = " ".join(f"{name}={value}" for name, value in create_store_environment(node.name).items())
    return f"{variables} {shlex.join(node.command)}"


class CriuGuest:
    """Runs at native speed. A resumed copy has the snapshot's monotonic clocks, but the present wall clock."""

    def __init__(self) -> None:
        self._criu = find_tool("bin/criu")

    def create_network(self, sandbox: Sandbox) -> None:
        sandbox.run_script(f"ip address add {HOST_ADDRESS} dev lo; ip address add {GUEST_ADDRESS} dev lo")

    def start_nodes(self, sandbox: Sandbox, nodes: list[Node]) -> None:
        script = "".join(f"{format_node_command(node)} >>{node.data_dir}.log 2>&1 & " for node in nodes) + "wait"
        sandbox.run_script(
            f"cd /; echo {FIRST_GUEST_PID - 1} >/proc/sys/kernel/ns_last_pid; "
            f"env -i {find_program('setsid')} /bin/sh -c {shlex.quote(script)} </dev/null >/dev/null 2>&1 &"
        )

    def save_snapshot(self, sandbox: Sandbox, directory: Path) -> None:
        # CRIU runs this script while the processes are frozen.
        action_path = directory / "copy-state"
        copy_command = f"cp -a {sandbox.state_directory} {directory}/state"
        action_path.write_text(f'#!/bin/sh\n[ "$CRTOOLS_SCRIPT_ACTION" != post-dump ] || {copy_command}\n')
        action_path.chmod(0o755)
        options = f"--tree {FIRST_GUEST_PID} --leave-running --action-script {action_path}"
        self._run_criu(sandbox, directory, f"dump {options} --ghost-limit 1G --skip-in-flight")

    def resume_snapshot(self, sandbox: Sandbox, directory: Path) -> None:
        self._run_criu(sandbox, directory, "restore --restore-detached")

    def _run_criu(self, sandbox: Sandbox, directory: Path, arguments: str) -> None:
        options = f"--images-dir {directory} --log-file criu.log --tcp-established --file-locks --network-lock skip"
        sandbox.run_script(f"{self._criu} {arguments} {options} || {{ tail {directory}/criu.log >&2; exit 1; }}")


class QemuGuest:
    """Emulates a machine, without KVM. A resumed copy has all clocks of the snapshot."""

    def __init__(self, directory: Path) -> None:
        self._guest_root = find_tool("guest")
        self._qemu = find_tool("bin/qemu-system-x86_64")
        self._image = directory / "image"
        self._initrd = directory / "initrd"

    def create_network(self, sandbox: Sandbox) -> None:
        sandbox.run_script(
            f"ip tuntap add guest mode tap; ip address add {HOST_ADDRESS}/24 dev guest; "
            "ip link set guest address 02:00:00:00:00:01 up"
        )

    def start_nodes(self, sandbox: Sandbox, nodes: list[Node]) -> None:
        self._build_initrd(nodes)
        self._start_qemu(sandbox)

    def save_snapshot(self, sandbox: Sandbox, directory: Path) -> None:
        """Copies the memory while the guest runs, and stops it only for the last pages."""
        (directory / "state").mkdir()
        self._call_monitor(sandbox, "migrate-set-parameters", **{"max-bandwidth": 1 << 32})
        self._call_monitor(sandbox, "migrate", uri=f"exec:cat >{directory}/memory")
        wait_until("saved snapshot", lambda: self._call_monitor(sandbox, "query-migrate")["status"] == "completed")
        self._call_monitor(sandbox, "cont")

    def resume_snapshot(self, sandbox: Sandbox, directory: Path) -> None:
        self._start_qemu(sandbox, f"-incoming 'exec:cat {directory}/memory'")
        wait_until("running guest", lambda: self._call_monitor(sandbox, "query-status")["running"])

    def kill_machine(self, sandbox: Sandbox) -> None:
        """Unlike closing `sandbox`, this leaves the nodes outside the guest running."""
        sandbox.run_script(f"kill -KILL $(cat {sandbox.state_directory}/qemu.pid)")
        self._process.wait()

    def _start_qemu(self, sandbox: Sandbox, options: str = "") -> None:
        monitor_path = sandbox.state_directory / "monitor"
        monitor_path.unlink(missing_ok=True)
        self._process = sandbox.start_script(
            f"exec {self._qemu} -accel tcg,thread=multi -cpu Westmere,+rdrand -smp 4 -m 1024 -nodefaults -display none"
            f" -serial stdio -qmp unix:{monitor_path},server,nowait -pidfile {sandbox.state_directory}/qemu.pid"
            " -netdev tap,id=net,ifname=guest,script=no,downscript=no -device e1000,netdev=net,romfile="
            f" -kernel {next(self._guest_root.glob('boot/vmlinuz-*'))} -initrd {self._initrd}"
            f" -append 'console=ttyS0 no_timer_check' {options}"
        )
        wait_until("monitor socket of QEMU", monitor_path.exists)

    def _build_initrd(self, nodes: list[Node]) -> None:
        """Packs the nodes' files under their paths on the host."""
        binary = nodes[0].command[0]
        config_directories = [Path(node.command[-1]).parent for node in nodes]
        paths = [Path(binary), *map(Path, re.findall(r"/\S+", subprocess.check_output(["ldd", binary], text=True)))]
        for path in paths + [path for directory in config_directories for path in directory.iterdir()]:
            target = self._image / path.relative_to("/")
            target.parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(path, target)
        subprocess.run(["strip", f"{self._image}{binary}"], check=True)
        shutil.copy(self._guest_root / "bin/busybox", self._image)
        shutil.copy(next(self._guest_root.glob("lib/modules/**/e1000.ko")), self._image)
        lines = [
            "#!/busybox sh",
            "/busybox mkdir -p /proc /sys /dev",
            "/busybox mount -t proc proc /proc; /busybox mount -t sysfs sysfs /sys",
            "/busybox mknod /dev/null c 1 3; /busybox mknod /dev/urandom c 1 9; /busybox insmod /e1000.ko",
            "/busybox ip link set lo up; /busybox ip link set eth0 up",
            f"/busybox ip address add {GUEST_ADDRESS}/24 dev eth0",
            # The store's client needs some trusted certificate, although the endpoint has no TLS.
            f"export SSL_CERT_FILE={config_directories[0]}/ca.pem",
            *(f"{format_node_command(node)} 2>&1 | /busybox sed 's/^/{node.name} /' &" for node in nodes),
            "exec /busybox sleep 3600",
        ]
        (self._image / "init").write_text("\n".join(lines) + "\n")
        (self._image / "init").chmod(0o755)
        pack = f"find . | ./busybox cpio -o -H newc >{self._initrd}"
        subprocess.run(pack, shell=True, cwd=self._image, check=True, stderr=subprocess.DEVNULL)

    @staticmethod
    def _call_monitor(sandbox: Sandbox, command: str, **arguments: object) -> Any:
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(str(sandbox.state_directory / "monitor"))
            replies = (json.loads(line) for line in connection.makefile("r"))
            for request in ({"execute": "qmp_capabilities"}, {"execute": command, "arguments": arguments}):
                connection.sendall(json.dumps(request).encode())
                reply = next(reply for reply in replies if {"return", "error"} & reply.keys())
                if "error" in reply:
                    raise RuntimeError(f"QEMU's {command} failed: {reply}")
            return reply["return"]

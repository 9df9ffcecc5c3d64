"""A real Kubernetes control plane on loopback. It has no node, so its pods stay pending."""

import json
import os
import secrets
import subprocess
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from cluster import LOOPBACK_ADDRESS, reserve_ports, wait_until

CONTROLLERS = "deployment,replicaset,horizontalpodautoscaling,disruption,serviceaccount"
START_TIMEOUT_S = 180


class ControlPlane:
    def __init__(self, directory: Path, resources: ExitStack) -> None:
        """Needs etcd, kube-apiserver, kube-controller-manager, kubectl and helm. `resources` stops the servers."""
        directory.mkdir()
        self._directory, self._resources = directory, resources
        # No tool may find the user's own cluster or credentials.
        self._environment = {"PATH": os.environ["PATH"], "HOME": str(directory), "KUBECONFIG": f"{directory}/config"}
        port, reservation = reserve_ports()
        resources.enter_context(reservation)
        etcd_url, peer_url = (f"http://{LOOPBACK_ADDRESS}:{port + offset}" for offset in (1, 2))
        self._start_server(
            f"etcd --data-dir=etcd --listen-client-urls={etcd_url} --advertise-client-urls={etcd_url} "
            f"--listen-peer-urls={peer_url} --initial-advertise-peer-urls={peer_url} "
            f"--initial-cluster=default={peer_url}"
        )
        token = secrets.token_hex(16)
        (directory / "tokens.csv").write_text(f"{token},admin,admin,system:masters\n")
        self.run_command("openssl", "genrsa", "-out", "accounts.key", "2048")
        self._start_server(
            f"kube-apiserver --etcd-servers={etcd_url} --bind-address={LOOPBACK_ADDRESS} --secure-port={port} "
            f"--advertise-address={LOOPBACK_ADDRESS} --endpoint-reconciler-type=none --cert-dir=. "
            "--token-auth-file=tokens.csv --authorization-mode=RBAC --service-cluster-ip-range=192.0.2.0/24 "
            "--service-account-issuer=test --service-account-key-file=accounts.key "
            "--service-account-signing-key-file=accounts.key"
        )
        server = {"server": f"https://{LOOPBACK_ADDRESS}:{port}", "certificate-authority": "apiserver.crt"}
        config = {
            "clusters": [{"name": "test", "cluster": server}],
            "users": [{"name": "test", "user": {"token": token}}],
            "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test", "namespace": "signing"}}],
            "current-context": "test",
        }
        (directory / "config").write_text(json.dumps({"apiVersion": "v1", "kind": "Config", **config}))
        wait_until(
            "ready API server",
            lambda: not self.try_command("kubectl", "get", "--raw=/readyz").returncode,
            START_TIMEOUT_S,
        )
        self._start_server(
            f"kube-controller-manager --kubeconfig=config --secure-port=0 --leader-elect=false "
            f"--controllers={CONTROLLERS} --horizontal-pod-autoscaler-sync-period=1s --flex-volume-plugin-dir=plugins"
        )
        self.run_command("kubectl", "create", "namespace", "signing")
        self.run_command("kubectl", "label", "namespace", "signing", "pod-security.kubernetes.io/enforce=restricted")

    def try_command(self, *words: object) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [str(word) for word in words],
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            cwd=self._directory,
            env=self._environment,
            check=False,
        )

    def run_command(self, *words: object) -> str:
        result = self.try_command(*words)
        if result.returncode:
            raise RuntimeError(f"{result.args} exited with {result.returncode}: {result.stdout}{result.stderr}")
        return result.stdout

    def get_object(self, *words: str) -> Any:
        return json.loads(self.run_command("kubectl", "get", *words, "--output=json"))

    def _start_server(self, command: str) -> None:
        words = command.split()
        with (self._directory / f"{words[0]}.log").open("wb") as log:
            process = subprocess.Popen(
                words, stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd=self._directory, env=self._environment
            )
        self._resources.enter_context(process)
        self._resources.callback(process.kill)

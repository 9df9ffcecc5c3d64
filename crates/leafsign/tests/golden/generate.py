"""Writes VERSION.tar.xz with the real binary of a release; see README.md.

Usage: PYTHONPATH=scripts/independent_check generate.py OUTPUT_DIRECTORY BINARY [BINARY_OF_0.3.0]

Release 0.4.0 needs the second binary, whose cluster it upgrades.
"""

import base64
import hashlib
import http.client
import json
import os
import shutil
import ssl
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import Any
from urllib.parse import parse_qs, urlsplit

from cluster import Cluster, wait_until
from history import History

KEY_PARAMS = {"two-level": "h5w8/h5w8", "one-level": "h10w8", "wide": "h5w8/h10w8", "frozen": "h5w8/h5w8"}
KEY_PARAMS |= {"unused": "h10w8", "exhausted": "h5w8"}
TEAMS = ["build", "suspended"]
CHECKPOINT_INTERVAL_S = 10
# Both give a token the same ID.
SAME_ID_SECRETS = [
    "c360d0fd096d31661591c4ef185d86b1c8e10c9448351f95a9b87d9e25e6f0bf",
    "c360d0fb2466477623cde4df185d86b1c8e10c9448351f95a9b87d9e25e6f0bf",
]
RANDOM_LIBRARY_SOURCE = Path(__file__).resolve().parents[1] / "cluster/repeated_random_library.rs"


def format_store_urls(*indexes: int) -> str:
    """A store's ID depends on its URL, so the URLs name the working directory, wherever that is."""
    return json.dumps([f"file:///proc/self/cwd/stores/{index}" for index in indexes])


def get_version(binary: Path) -> str:
    return subprocess.run([binary, "--version"], capture_output=True, text=True, check=True).stdout.split()[1]


class Recorder:
    """Runs three replicas and one signer in the layout of `leafsign dev`, and records what they answer."""

    def __init__(self, binary: Path, directory: Path, output_directory: Path) -> None:
        directory.mkdir()
        os.chdir(directory)
        self.cluster, self.output_directory = Cluster(binary, directory, History()), output_directory
        self.root, self.version = self.cluster.root, get_version(binary)
        self.manifest: dict[str, Any] = {"tokens": {}, "public_keys": {}, "requests": []}

    def run_command(self, *arguments: object) -> Any:
        if arguments[0] in ("cluster", "recover") and arguments[1] not in ("init", "restore"):
            arguments += ("--operator-config", self.root / "operator.toml")
        result = self.cluster.run_command(None, "--json", *arguments)
        assert result.returncode == 0, f"{arguments}: {result.stdout}{result.stderr}"
        return json.loads(result.stdout)

    def call_api(self, method: str, path: str, body: bytes = b"", token: str = "admin", **headers: str) -> bytes:
        context = ssl.create_default_context(cafile=self.root / "ca.pem")
        connection = http.client.HTTPSConnection("127.0.0.1", self.cluster.base_port + 1, context=context, timeout=30)
        headers = {name.replace("_", "-"): value for name, value in headers.items()}
        headers |= {"Authorization": f"Bearer {self.manifest['tokens'][token]}", "Content-Type": "application/json"}
        connection.request(method, f"/v1/{path}", body, headers)
        response = connection.getresponse()
        assert response.status < 300, f"{method} {path}: {response.status} {response.read()!r}"
        return response.read()

    def post_json(self, path: str, token: str = "admin", **fields: object) -> Any:
        return json.loads(self.call_api("POST", path, json.dumps(fields).encode() if fields else b"", token))

    def sign_message(self, key: str, team: str, request_id: str, token: str = "", **headers: str) -> None:
        message = f"{key} {team} {request_id}"
        headers |= {"Idempotency_Key": request_id, "Accept": "application/json"}
        reply = json.loads(self.call_api("POST", f"keys/{key}/sign", message.encode(), token or team, **headers))
        request = {"key": key, "team": team, "request_id": request_id, "message": message}
        digest = hashlib.sha256(base64.b64decode(reply["signature"])).hexdigest()
        self.manifest["requests"].append(request | {"leaf_index": reply["leaf_index"], "signature_sha256": digest})

    def create_key(self, name: str, params: str) -> None:
        self.run_command("key", "create", name, "--params", params, "--max-rate", 1)
        self.manifest["public_keys"][name] = base64.b64encode(self.call_api("GET", f"keys/{name}/public-key")).decode()

    def write_settings(self, *store_indexes: int) -> None:
        stores = f"version = 2\nreservation_stores = {format_store_urls(*store_indexes)}\n"
        settings = f"ledgers = 3\nsigners = 1\nbase_port = {self.cluster.base_port}\nis_bootstrapped = true\n"
        (self.root / "dev.toml").write_text(("version = 1\n" if self.version == "0.1.0" else stores) + settings)

    def write_files(self) -> None:
        """Runs `dev` until it has written its files, without a history and so without its large key."""
        self.root.mkdir()
        for index in range(3):
            Path(f"stores/{index}").mkdir(parents=True)
        self.write_settings(0, 1, 2)
        (self.root / "client.toml").write_text('endpoints = []\nca_file = "ca.pem"\ntoken = "placeholder"\n')
        with self.run_dev():
            pass
        shutil.rmtree(self.root / "data")
        spec = (self.root / "spec.toml").read_text().replace("certificate_days = 3650", "certificate_days = 10950")
        Path("spec.toml").write_text(spec)
        self.run_command("cluster", "init", "spec.toml", "--output-directory", self.root, "--renew")

    @contextmanager
    def run_dev(self, *options: str) -> Iterator[None]:
        """Ends `dev` and all of its nodes with SIGKILL."""
        self.cluster.start_dev(*options, expected_output="\nready" if options else "\nsealed")
        try:
            yield
        finally:
            self.cluster.kill_nodes(self.cluster.nodes)
            assert self.cluster.dev
            self.cluster.dev.kill()
            self.cluster.dev.wait()

    def bootstrap_ledger(self) -> None:
        token = self.run_command("cluster", "bootstrap")["token"]
        self.manifest["tokens"]["admin"] = self.cluster.admin_secret = token
        client_path = self.root / "client.toml"
        client_path.write_text(client_path.read_text().replace("placeholder", token))
        self.cluster.wait_until_ready()

    def populate_ledger(self) -> None:
        for key, params in KEY_PARAMS.items():
            self.create_key(key, params)
        for team in TEAMS:
            self.post_json("teams", name=team, keys=list(KEY_PARAMS), rate_limit=1000, leaf_quota=5000)
            self.manifest["tokens"][team] = self.post_json(f"teams/{team}/tokens")["token"]
        revoked = self.post_json("teams/build/tokens")
        self.manifest["tokens"]["revoked"] = revoked["token"]
        # 34 signatures of `two-level` cross into its second lower tree.
        for key, count in [("two-level", 34), ("exhausted", 32), ("one-level", 3), ("wide", 3), ("frozen", 2)]:
            for index in range(count):
                self.sign_message(key, "build", f"request-{index}")
        self.sign_message("one-level", "suspended", "request-0")
        self.sign_message("one-level", "admin", '"quoted"')
        if self.version != "0.1.0":
            self.sign_message("wide", "build", "annotated", Leafsign_Annotations='{"file": "boot.bin"}')
            self.sign_after_login()
        if self.version == "0.3.0":
            for index, secret in enumerate(SAME_ID_SECRETS):
                self.manifest["tokens"][f"same-id-{index}"] = self.post_json("teams/build/tokens", secret=secret)["token"]
        self.call_api("DELETE", f"teams/build/tokens/{revoked['id']}")
        self.call_api("POST", "teams/suspended/suspend")
        self.call_api("POST", "keys/frozen/freeze")

    def sign_after_login(self) -> None:
        port = self.cluster.base_port + 10
        issuer, claims = f"http://127.0.0.1:{port}", {"repository": "acme/boot", "ref": "main"}
        self.post_json("login-rules", name="release", team="build", issuer=issuer, claims=claims)
        if self.version == "0.2.0":
            self.post_json("login-rules", name="ownerless", team="build", issuer=issuer, claims={"ref": "other"})
        with subprocess.Popen(["oidc-provider-mock", f"--port={port}"], stderr=subprocess.DEVNULL) as provider:
            try:
                self.manifest["tokens"]["id"] = issue_id_token(issuer, claims)
                self.manifest["tokens"]["login"] = self.post_json("login", "id")["token"]
            finally:
                provider.kill()
        self.sign_message("wide", "build", "after-login", "login")
        # Both expire within hours.
        del self.manifest["tokens"]["id"], self.manifest["tokens"]["login"]

    def sign_round(self, prefix: str, count: int) -> None:
        for index in range(count):
            self.sign_message(["two-level", "one-level", "wide"][index % 3], "build", f"{prefix}-{index}")
            time.sleep(0.05)

    def sign_until_killed(self) -> None:
        with suppress(OSError, http.client.HTTPException, AssertionError):
            self.sign_round("load", 1000)

    def read_checkpoints(self) -> list[bytes]:
        return [(self.root / f"data/ledger-{slot}/checkpoint").read_bytes() for slot in range(3)]

    def wait_for_checkpoints(self) -> list[bytes]:
        """Returns every replica's next checkpoint."""
        earlier = self.read_checkpoints()
        wait_until("checkpoint", lambda: not set(earlier) & set(self.read_checkpoints()))
        return self.read_checkpoints()

    def record_statuses(self) -> None:
        self.manifest["keys"] = json.loads(self.call_api("GET", "keys"))["keys"]
        self.manifest["teams"] = json.loads(self.call_api("GET", "teams"))["teams"]

    def save_fixture(self, name: str, *sources: str) -> None:
        directory = self.output_directory / name
        directory.mkdir()
        (directory / "manifest.json").write_text(json.dumps(self.manifest, indent=1) + "\n")
        subprocess.run(["cp", "-Rp", *sources, directory], check=True)

    def load_fixture(self, name: str) -> None:
        directory = self.output_directory / name
        self.manifest = json.loads((directory / "manifest.json").read_text())
        for part in ["cluster", "stores"]:
            shutil.rmtree(part)
            subprocess.run(["cp", "-Rp", directory / part, "."], check=True)


def issue_id_token(issuer: str, claims: dict[str, str]) -> str:
    def run_curl(*arguments: str) -> str:
        command = ["curl", "-sf", "--noproxy", "*", "--retry-connrefused", "--retry", "20", "--retry-delay", "1"]
        return subprocess.run([*command, *arguments], capture_output=True, text=True, check=True).stdout

    client = "client_id=leafsign&redirect_uri=http://127.0.0.1/"
    run_curl("-X", "PUT", "--json", json.dumps(claims), f"{issuer}/users/job")
    url = f"{issuer}/oauth2/authorize?response_type=code&scope=openid&{client}"
    redirect_url = run_curl("-o", "/dev/null", "-w", "%{redirect_url}", "-d", "sub=job", url)
    body = f"grant_type=authorization_code&client_secret=any&{client}&code={parse_qs(urlsplit(redirect_url).query)['code'][0]}"
    return str(json.loads(run_curl("-d", body, f"{issuer}/oauth2/token"))["id_token"])


def write_killed(recorder: Recorder) -> None:
    recorder.write_files()
    with recorder.run_dev():
        recorder.bootstrap_ledger()
        recorder.populate_ledger()
        time.sleep(CHECKPOINT_INTERVAL_S + 1)
        recorder.record_statuses()
        recorder.run_command("cluster", "backup", "--output-directory", "backup")
        recorder.save_fixture("backup", "backup", "cluster/authority")
        recorder.manifest["audit"] = recorder.run_command("audit", "export", "--output", "audit.jsonl")
        recorder.save_fixture("audit", "audit.jsonl")
        del recorder.manifest["audit"]
        # The backup is a change, which a later checkpoint saves.
        checkpoints = recorder.wait_for_checkpoints()
        load = threading.Thread(target=recorder.sign_until_killed)
        load.start()
        time.sleep(1.5)
    load.join()
    assert recorder.read_checkpoints() == checkpoints, "a checkpoint covers a part of the load; run this again"
    recorder.save_fixture("killed", "cluster", "stores")


def write_restored(recorder: Recorder) -> None:
    recorder.load_fixture("killed")
    shutil.rmtree("cluster/data")
    recorder.run_command("cluster", "restore", "--backup", "backup", "--data-dir", "cluster/data/ledger-0")
    for request in recorder.manifest["requests"]:
        request["is_lost"] = request["request_id"].startswith("load-")
    with recorder.run_dev():
        options = ["--no-earlier-restore"] if recorder.version == "0.1.0" else []
        recorder.run_command("recover", "--restored", *options, "--receipt-output", "receipt.json", "--yes")
        recorder.cluster.wait_until_ready()
        recorder.run_command("team", "resume", "build")
        # The restore has emptied the pacing bucket.
        for index in range(2):
            time.sleep(3)
            recorder.sign_message("wide", "build", f"after-restore-{index}")
        recorder.record_statuses()
    recorder.save_fixture("restored", "cluster", "stores", "receipt.json")


def write_move_spec(*store_indexes: int) -> None:
    for index in store_indexes:
        Path(f"stores/{index}").mkdir(exist_ok=True)
    spec = Path("cluster/spec.toml").read_text().split("\n", 1)[1]
    Path("spec.toml").write_text(f"reservation_stores = {format_store_urls(*store_indexes)}\n{spec}")


def write_replaced(recorder: Recorder) -> None:
    """Store 2 fails, a move replaces it with store 3, and it returns."""
    recorder.load_fixture("killed")
    with recorder.run_dev("--nothing-lost"):
        Path("stores/2").rename("failed-store")
        Path("stores/2").touch()
        write_move_spec(0, 1, 3)
        if recorder.version == "0.2.0":
            # Its command retires the old stores, and then waits for a restart of every replica.
            recorder.cluster.run_operator_command(None, "cluster", "move-stores", "spec.toml", "--timeout", 5)
            recorder.run_command("cluster", "init", "spec.toml", "--output-directory", recorder.root)
            for node in recorder.cluster.ledgers:
                recorder.cluster.kill_nodes([node])
                recorder.cluster.start_nodes([node])
                time.sleep(5)
        recorder.run_command("cluster", "move-stores", "spec.toml")
        recorder.write_settings(0, 1, 3)
        recorder.sign_round("after-move", 6)
    Path("stores/2").unlink()
    Path("failed-store").rename("stores/2")
    recorder.save_fixture("replaced", "cluster", "stores")


def write_moving(recorder: Recorder) -> None:
    """Every process is killed during the first transfer of a head to the stores 3 to 5."""
    recorder.load_fixture("killed")
    write_move_spec(3, 4, 5)
    command = [str(recorder.cluster.binary), "cluster", "move-stores", "spec.toml"]
    command += ["--operator-config", "cluster/operator.toml"]
    with recorder.run_dev("--nothing-lost"):
        move = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        while not any(Path("stores").glob("[3-5]/*head-[0-2]")):
            assert move.poll() is None, "the move has ended"
    move.kill()
    move.wait()
    assert len(list(Path("stores").glob("[3-5]/*head-[0-2]"))) < 3, "every head has moved; run this again"
    recorder.write_settings(3, 4, 5)
    recorder.save_fixture("moving", "cluster", "stores")


def write_twins(recorder: Recorder) -> None:
    """The replicas repeat their random bytes, so the keys `first` and `second` share their seed."""
    recorder.load_fixture("killed")
    subprocess.run(["rustc", "--edition=2024", "--crate-type=cdylib", "-o", "lib.so", RANDOM_LIBRARY_SOURCE], check=True)
    cluster = recorder.cluster
    with recorder.run_dev("--nothing-lost"):
        for node in cluster.ledgers:
            cluster.kill_nodes([node])
            node.command = ["env", f"LD_PRELOAD={Path('lib.so').resolve()}", *node.command]
            cluster.start_nodes([node])
            cluster.wait_until_ready()
        recorder.create_key("first", "h5w8")
        time.sleep(CHECKPOINT_INTERVAL_S + 1)
        recorder.run_command("cluster", "backup", "--output-directory", "twin-backup")
        recorder.create_key("second", "h10w8")
        recorder.sign_message("second", "admin", "request-0")
    recorder.save_fixture("twins", "cluster", "stores", "twin-backup")


def write_operators(recorder: Recorder) -> None:
    """`old/` is an output directory that knows neither the operator's certificate nor its admin token."""
    recorder.load_fixture("killed")
    subprocess.run("mkdir old && cd cluster && cp -Rp authority operator operator.toml ../old", shell=True, check=True)
    spec = Path("cluster/spec.toml").read_text().replace("certificate_days = 3650", "certificate_days = 10900")
    Path("spec.toml").write_text(spec)
    recorder.run_command("cluster", "init", "spec.toml", "--output-directory", recorder.root, "--renew")
    with recorder.run_dev("--nothing-lost"):
        recorder.manifest["tokens"]["operator"] = recorder.run_command("cluster", "admin-token", "create")["token"]
    recorder.save_fixture("operators", "cluster", "stores", "old")


def write_controlled(recorder: Recorder) -> None:
    """The checkpoints have a rotation, and a key that requires an approval. Only the logs have the last approval."""
    recorder.load_fixture("killed")
    with recorder.run_dev("--nothing-lost"):
        with Path("cluster/authority/key-encryption.key").open("a") as key_file:
            key_file.write(f"{os.urandom(32).hex()}\n")
        recorder.run_command("cluster", "init", "cluster/spec.toml", "--output-directory", recorder.root)
        recorder.run_command("cluster", "rotate-key-encryption-key")
        approver = recorder.run_command("cluster", "admin-token", "create", "--role", "approver", "--owner", "alice")
        recorder.manifest["tokens"]["approver"] = approver["token"]
        recorder.run_command("key", "update", "unused", "--require-approvals", 1)
        for message in ["pending", "approved", "approved-in-log"]:
            if message == "approved-in-log":
                recorder.wait_for_checkpoints()
            digest = hashlib.sha256(message.encode()).hexdigest()
            approval_id = recorder.run_command("approval", "request", "--key", "unused", f"{digest}={message}")["id"]
            if message != "pending":
                recorder.post_json(f"approvals/{approval_id}/approve", "approver")
        recorder.record_statuses()
        recorder.manifest["written_at_seconds"] = int(time.time())
    recorder.save_fixture("controlled", "cluster", "stores")


def write_upgraded(recorder: Recorder, binary: Path) -> None:
    """`recorder` has release 0.3.0, and `binary` is 0.4.0."""
    cluster = recorder.cluster

    def upgrade_replicas(*slots: int) -> None:
        for node in (cluster.ledgers[slot] for slot in slots):
            cluster.kill_nodes([node])
            node.command[0] = str(binary)
            cluster.start_nodes([node])
            cluster.wait_until_ready()

    def list_versions() -> list[int]:
        return [replica["status"]["cluster_version"] for replica in recorder.run_command("cluster", "status")["replicas"]]

    recorder.write_files()
    with recorder.run_dev():
        recorder.bootstrap_ledger()
        recorder.populate_ledger()
        recorder.record_statuses()
        upgrade_replicas(0, 1)
        recorder.sign_round("mixed", 6)
    recorder.save_fixture("version-3", "cluster", "stores")

    with recorder.run_dev("--nothing-lost"):
        upgrade_replicas(0, 1)
        checkpoints = recorder.wait_for_checkpoints()
        upgrade_replicas(2)
        wait_until("cluster version 4", lambda: list_versions() == [4, 4, 4])
        recorder.sign_round("raised", 6)
    assert recorder.read_checkpoints() == checkpoints, "a checkpoint has cluster version 4; run this again"
    recorder.save_fixture("raised", "cluster", "stores")


def main() -> None:
    output_directory, binary, *earlier_binaries = (Path(argument).resolve() for argument in sys.argv[1:])
    version = get_version(binary)
    steps = [write_killed, write_restored]
    if version in ("0.2.0", "0.3.0"):
        steps.append(write_replaced)
    if version == "0.3.0":
        steps += [write_moving, write_twins, write_operators]
    if version == "0.5.0":
        steps.append(write_controlled)
    with tempfile.TemporaryDirectory() as work_directory, tempfile.TemporaryDirectory() as fixture_directory:
        recorder = Recorder(binary, Path(work_directory, "release"), Path(fixture_directory))
        with closing(recorder.cluster):
            for step in steps:
                step(recorder)
        if version == "0.4.0":
            recorder = Recorder(earlier_binaries[0], Path(work_directory, "upgrade"), Path(fixture_directory))
            with closing(recorder.cluster):
                write_upgraded(recorder, binary)
        # One archive stores once the trees that the fixtures share.
        command = ["tar", "--create", "--xz", "--file", f"{output_directory}/{version}.tar.xz", "--owner=0", "--group=0"]
        subprocess.run([*command, "--exclude=logs", "--exclude=nodes.json", "-C", fixture_directory, "."], check=True)


if __name__ == "__main__":
    main()

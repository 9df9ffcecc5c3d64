"""The client and the command of the installed package."""

import hashlib
import itertools
import json
import multiprocessing
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import pyhsslms
import pytest
import tomllib
from conftest import count_spent_leaves, create_key, run_json

import leafsign
from leafsign import Client


def is_valid_outside(public_key: bytes, message: bytes, signature: bytes) -> bool:
    return bool(pyhsslms.HssPublicKey.deserialize(public_key).verify(message, signature))


@pytest.fixture
def silent_endpoint() -> Iterator[str]:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield f"https://127.0.0.1:{listener.getsockname()[1]}"


def write_config(directory: Path, endpoints: list[str], timeout_ms: int) -> Path:
    """Returns the admin's client file with other endpoints; "SIGNER" stands for the first signer."""
    admin_path = Path(os.environ["LEAFSIGN_CONFIG"])
    admin = tomllib.loads(admin_path.read_text())
    endpoints = [admin["endpoints"][0] if endpoint == "SIGNER" else endpoint for endpoint in endpoints]
    path = directory / "client.toml"
    ca_file = admin_path.parent / admin["ca_file"]
    path.write_text(
        f"endpoints = {endpoints}\nca_file = '{ca_file}'\ntoken = '{admin['token']}'\ntimeout_ms = {timeout_ms}"
    )
    return path


def test_retry_returns_the_same_verified_signature(client: Client, key: str) -> None:
    signature = client.sign(key, b"manifest", request_id="build-1", annotations={"stage": "größe"})
    assert is_valid_outside(client.get_public_key(key), b"manifest", signature)
    assert client.sign(key, memoryview(b"manifest"), request_id="build-1") == signature
    assert count_spent_leaves(key) == 1
    assert run_json("audit", "search", "--key", key, "--leaf", "0")["records"][0]["binding"]["annotations"] == {
        "stage": "größe"
    }
    with pytest.raises(leafsign.RefusedError) as refusal:
        client.sign(key, b"another", request_id="build-1")
    assert refusal.value.code == "request_id_conflict"


@pytest.mark.parametrize("options", [("--params", "h5w4"), ("--profile", "mbedtls"), ("--profile", "caliptra")])
def test_signs_the_same_bytes_as_the_command(client: Client, tmp_path: Path, options: tuple[str, str]) -> None:
    key, path = create_key(*options), tmp_path / "image"
    path.write_bytes(os.urandom(1 << 20))
    run_json("sign", "--key", key, str(path))
    expected = (tmp_path / "image.sig").read_bytes()
    assert [client.sign(key, path), client.sign(key, path.read_bytes())] == [expected] * 2
    assert client.sign_batch(key, [path.read_bytes()]) == [expected]
    assert client.get_public_key(key) == subprocess.check_output(["leafsign", "key", "public", key])
    assert count_spent_leaves(key) == 1


def test_verifies_offline_in_any_encoding(client: Client, key: str) -> None:
    signature, pem = client.sign(key, b"image", prehash="sha512"), client.get_public_key(key, format="pem").decode()
    leafsign.verify(pem, b"image", signature.hex(), prehash="sha512")
    leafsign.verify(client.get_public_key(key), hashlib.sha512(b"image").digest(), signature)
    for message, other_signature in [(b"image", signature), (b"", b""), (b"", signature[:-1])]:
        with pytest.raises(leafsign.InvalidSignatureError):
            leafsign.verify(pem, message, other_signature)
    with pytest.raises(ValueError, match="public_key"):
        leafsign.verify(b"\0\0", b"image", signature)


def test_batch_keeps_its_order_and_a_rerun_spends_nothing(client: Client, key: str) -> None:
    messages = [b"%d" % index for index in range(5000)]
    messages[1234:1234] = [b"", bytes(600_000), b"7"]
    signatures, public_key = client.sign_batch(key, messages), client.get_public_key(key)
    for message, signature in zip(messages, signatures, strict=True):
        leafsign.verify(public_key, message, signature)
    assert list(client.sign_stream(key, iter(messages))) == signatures
    assert client.sign_batch(key, []) == []
    assert count_spent_leaves(key) == 5002


def test_stream_reads_a_bounded_number_of_messages_ahead(client: Client, key: str) -> None:
    counter = itertools.count()
    next(client.sign_stream(key, (b"%d" % index for index in counter)))
    assert next(counter) <= 4000


def test_stream_yields_the_signatures_before_its_first_failure(client: Client, key: str) -> None:
    client.sign(key, b"other", request_id="300")
    messages, signatures = [b"%d" % index for index in range(400)], []
    with pytest.raises(leafsign.RefusedError, match="message 300") as refusal:
        signatures.extend(client.sign_stream(key, messages, map(str, range(400))))
    assert (refusal.value.index, len(signatures)) == (300, 300)
    stream = client.sign_stream(key, [b"bytes", "text"])  # type: ignore[list-item]
    assert next(stream) == client.sign(key, b"bytes")
    with pytest.raises(TypeError, match="of type str"):
        next(stream)


def test_bad_input_names_its_cause_and_spends_no_leaf(client: Client, key: str, tmp_path: Path) -> None:
    other_key = client.get_public_key(create_key("--params", "h5w4/h5w4"))
    for call, error, text in [
        (lambda: client.sign(key, "text"), TypeError, "encode it"),  # type: ignore[arg-type]
        (lambda: client.sign(key, 5), TypeError, "of type int"),  # type: ignore[arg-type]
        (lambda: client.sign(key, tmp_path / "absent"), OSError, "absent"),
        (lambda: client.sign(key, b"", request_id="a b"), leafsign.RefusedError, "request ID"),
        (lambda: client.sign(key, b"", prehash="md5"), ValueError, "sha384"),  # type: ignore[arg-type]
        (lambda: client.sign(key, b"", format="lms"), ValueError, "one level"),
        (lambda: client.sign(key, b"", annotations={"a b": ""}), leafsign.RefusedError, "annotation"),
        (lambda: client.sign(key, b"", public_key=other_key), leafsign.RefusedError, "public key"),
        (lambda: client.sign("absent", b""), leafsign.RefusedError, "absent"),
        (lambda: client.sign_batch(key, b"one"), TypeError, "iterable"),  # type: ignore[arg-type]
        (lambda: client.sign_batch(key, [b"a", b"b"], ["a"]), ValueError, "1 request_ids for 2"),
        (lambda: Client.from_config(tmp_path / "absent"), leafsign.ConfigError, "absent"),
        (lambda: Client.from_config(token="wrong").sign(key, b""), leafsign.RefusedError, "401"),
    ]:
        with pytest.raises(error, match=text):
            call()
    assert count_spent_leaves(key) == 0


def test_fails_over_and_reports_an_unknown_outcome(key: str, tmp_path: Path, silent_endpoint: str) -> None:
    assert Client.from_config(write_config(tmp_path, [silent_endpoint, "SIGNER"], 20_000)).sign(key, b"")
    with pytest.raises(leafsign.UnavailableError):
        Client.from_config(write_config(tmp_path, [silent_endpoint], 300)).sign(key, b"")


def test_signal_interrupts_a_call(tmp_path: Path, silent_endpoint: str) -> None:
    client = Client.from_config(write_config(tmp_path, [silent_endpoint], 120_000))
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    signal.alarm(1)
    start_time = time.monotonic()
    with pytest.raises(KeyboardInterrupt):
        client.sign("key", b"")
    assert time.monotonic() - start_time < 60


def test_threads_and_forked_children_share_a_client(client: Client, key: str) -> None:
    with ThreadPoolExecutor(8) as pool:
        signatures = list(pool.map(lambda index: client.sign(key, b"%d" % index), range(64)))
    context = multiprocessing.get_context("fork")
    results = context.Queue()
    child = context.Process(target=lambda: results.put(client.sign(key, b"63")), daemon=True)
    child.start()
    assert results.get(timeout=60) == signatures[63]
    child.join()
    assert client.sign(key, b"0") == signatures[0]
    assert count_spent_leaves(key) == 64


def test_logs_in_once_with_the_id_token_of_the_job(monkeypatch: pytest.MonkeyPatch) -> None:
    client, token_count = Client.from_config("job.toml"), len(run_json("token", "list", "boot")["tokens"])
    with pytest.raises(leafsign.LeafsignError, match="id-token: write"):
        client.sign("key", b"job")
    monkeypatch.setenv("LEAFSIGN_ID_TOKEN", Path("id-token").read_text())
    client.sign_batch("key", [b"job", b"other"])
    client.sign("key", b"job")
    assert len(run_json("token", "list", "boot")["tokens"]) == token_count + 1
    assert (
        run_json("audit", "search", "--digest", hashlib.sha256(b"job").hexdigest())["records"][0]["binding"]["team"]
        == "boot"
    )


def test_signal_handler_signs_during_a_login(monkeypatch: pytest.MonkeyPatch) -> None:
    handler_started, signatures = threading.Event(), []
    reply = json.dumps({"value": Path("id-token").read_text()}).encode()

    class IdTokenService(BaseHTTPRequestHandler):
        """Interrupts the login, and answers once the signal handler runs."""

        def do_GET(self) -> None:
            if not handler_started.is_set():
                os.kill(os.getpid(), signal.SIGUSR1)
                handler_started.wait()
            self.send_response(200)
            self.end_headers()
            self.wfile.write(reply)

    def handle_signal(*_: object) -> None:
        handler_started.set()
        signatures.append(client.sign("key", b"report"))

    client = Client.from_config("job.toml")
    signal.signal(signal.SIGUSR1, handle_signal)
    with HTTPServer(("127.0.0.1", 0), IdTokenService) as server:
        monkeypatch.setenv("ACTIONS_ID_TOKEN_REQUEST_URL", f"http://127.0.0.1:{server.server_port}")
        monkeypatch.setenv("ACTIONS_ID_TOKEN_REQUEST_TOKEN", "runner")
        threading.Thread(target=server.serve_forever, daemon=True).start()
        assert [client.sign("key", b"report")] == signatures
        server.shutdown()


def test_signs_after_a_change_of_the_working_directory(
    key: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    config = tomllib.loads(write_config(tmp_path, ["SIGNER"], 20_000).read_text())
    shutil.copy(config["ca_file"], tmp_path / "ca.pem")
    (tmp_path / "client.toml").write_text(f"endpoints = {config['endpoints']}\nca_file = 'ca.pem'")
    monkeypatch.setenv("LEAFSIGN_ID_TOKEN", Path("id-token").read_text())
    monkeypatch.chdir(tmp_path)
    job_client, client = Client.from_config("client.toml"), Client.from_config("client.toml", token=config["token"])
    monkeypatch.chdir("/")
    job_client.get_public_key("key")
    child = multiprocessing.get_context("fork").Process(target=lambda: client.sign(key, b"image"))
    child.start()
    child.join()
    assert child.exitcode == 0


def test_command_is_the_client_only_build() -> None:
    assert (
        subprocess.check_output(["leafsign", "--version"], text=True)
        == f"leafsign {leafsign.__version__} (client only)\n"
    )
    assert subprocess.run(["leafsign", "ledger"], capture_output=True, check=False).returncode == 2
    assert "site-packages" in leafsign.__file__


def test_follows_a_profile_that_the_key_gets_after_a_refused_call(client: Client) -> None:
    key = create_key("--params", "h5w8")
    run_json("key", "freeze", key)
    with pytest.raises(leafsign.RefusedError):
        client.sign(key, b"image")
    run_json("key", "update", key, "--profile", "nxp-ahab")
    run_json("key", "unfreeze", key)
    assert client.sign(key, b"image") == Client.from_config().sign(key, b"image")
    assert count_spent_leaves(key) == 1


def test_verifies_a_cms_signature(key: str, tmp_path: Path) -> None:
    certificate, image = tmp_path / "root.pem", tmp_path / "image"
    image.write_bytes(b"image")
    run_json("certificate", "self-sign", "--key", key, "--subject", "CN=Root", "--output", str(certificate))
    run_json("sign", "--key", key, "--format", "cms", "--certificate", str(certificate), str(image))
    signature = (tmp_path / "image.sig").read_bytes()
    leafsign.verify(certificate.read_text(), image, signature)
    for message, altered_signature in [(b"other", signature), (b"image", signature[:-1] + bytes([signature[-1] ^ 1]))]:
        with pytest.raises(leafsign.InvalidSignatureError):
            leafsign.verify(certificate.read_text(), message, altered_signature)

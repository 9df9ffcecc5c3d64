"""The tests run in the directory of a test cluster, whose admin's client file is LEAFSIGN_CONFIG."""

import json
import subprocess
import uuid
from typing import Any

import pytest

from leafsign import Client


def run_json(*arguments: str) -> Any:
    """Runs the package's own command."""
    return json.loads(subprocess.check_output(["leafsign", "--json", *arguments]))


def create_key(*options: str) -> str:
    name = f"key-{uuid.uuid4().hex[:8]}"
    run_json("key", "create", name, "--max-rate", "100000", *options)
    return name


def count_spent_leaves(key: str) -> int:
    return int(run_json("key", "status", key)["spent"])


@pytest.fixture
def client() -> Client:
    return Client.from_config()


@pytest.fixture
def key() -> str:
    return create_key("--params", "h10w2/h10w2")

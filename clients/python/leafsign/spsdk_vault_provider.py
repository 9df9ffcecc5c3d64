"""An SPSDK signature provider for an ECDSA key in Vault's transit engine: `type=vault-transit;key=NAME`.

It runs the `vault` command, so it uses that command's address and login.
"""

import base64
import json
import subprocess
from typing import Any

from spsdk.crypto.hash import EnumHashAlgorithm
from spsdk.crypto.keys import PublicKey
from spsdk.crypto.signature_provider import SignatureProvider


def run_vault(*arguments: str, stdin: bytes = b"") -> Any:
    command = ["vault", arguments[0], "-format=json", *arguments[1:]]
    return json.loads(subprocess.check_output(command, input=stdin))["data"]


class VaultProvider(SignatureProvider):  # type: ignore[misc, unused-ignore]
    identifier = "vault-transit"

    def __init__(self, key: str, hash_alg: EnumHashAlgorithm, pss_padding: bool = False) -> None:
        self.path = f"transit/sign/{key}/{hash_alg.label.lower().replace('sha', 'sha2-')}"
        status = run_vault("read", f"transit/keys/{key}")
        self.public_key = PublicKey.parse(status["keys"][str(status["latest_version"])]["public_key"].encode())

    @property
    def signature_length(self) -> int:
        return int(self.public_key.signature_size)

    def verify_public_key(self, public_key: PublicKey) -> bool:
        return bool(public_key == self.public_key)

    def sign(self, data: bytes) -> bytes:
        reply = run_vault("write", self.path, "input=-", stdin=base64.b64encode(data))
        return base64.b64decode(reply["signature"].split(":")[2])

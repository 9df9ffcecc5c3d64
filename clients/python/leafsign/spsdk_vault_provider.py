"""An SPSDK signature provider for an ECDSA key in Vault's transit engine: `type=vault-transit;key=NAME`.

It runs the `vault` command, so it uses that command's address and login.
"""

import base64
import json
import subprocess
from typing import Any

from spsdk.crypto.keys import PublicKey
from spsdk.crypto.signature_provider import SignatureProvider
from spsdk.exceptions import SPSDKError
from spsdk.utils.spsdk_enum import SpsdkEnum

from leafsign.spsdk_hashes import parse_hash_algorithm

#: Vault's name of each hash, by SPSDK's label.
HASH_NAMES = {
    label: name
    for bit_count in (224, 256, 384, 512)
    for label, name in [(f"sha{bit_count}", f"sha2-{bit_count}"), (f"sha3_{bit_count}", f"sha3-{bit_count}")]
}


def run_vault(*arguments: str, stdin: bytes = b"") -> Any:
    command = ["vault", arguments[0], "-format=json", *arguments[1:]]
    return json.loads(subprocess.check_output(command, input=stdin))["data"]


class VaultProvider(SignatureProvider):  # type: ignore[misc, unused-ignore]
    identifier = "vault-transit"

    def __init__(self, key: str, hash_alg: SpsdkEnum | str | None = None, pss_padding: bool = False) -> None:
        status = run_vault("read", f"transit/keys/{key}")
        self.public_key = PublicKey.parse(status["keys"][str(status["latest_version"])]["public_key"].encode())
        label = parse_hash_algorithm(hash_alg, self.public_key.default_hash_algorithm.label).label
        if label not in HASH_NAMES:
            raise SPSDKError(f"hash_alg is {label}, which Vault lacks; expected one of {sorted(HASH_NAMES)}")
        self.path = f"transit/sign/{key}/{HASH_NAMES[label]}"

    @property
    def signature_length(self) -> int:
        return int(self.public_key.signature_size)

    def verify_public_key(self, public_key: PublicKey) -> bool:
        return bool(public_key == self.public_key)

    def sign(self, data: bytes) -> bytes:
        reply = run_vault("write", self.path, "input=-", stdin=base64.b64encode(data))
        return base64.b64decode(reply["signature"].split(":")[2])

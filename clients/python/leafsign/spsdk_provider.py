"""The signature provider `type=leafsign;key=NAME` of NXP's SPSDK."""

import hashlib
from typing import Any

from spsdk.crypto.hash import get_hash
from spsdk.crypto.keys import PublicKey, PublicKeyLMS
from spsdk.crypto.lms import IS_LMS_SUPPORTED
from spsdk.crypto.signature_provider import SignatureProvider
from spsdk.exceptions import SPSDKError
from spsdk.utils.misc import find_file, load_binary
from spsdk.utils.spsdk_enum import SpsdkEnum

from leafsign import Client, LeafsignError
from leafsign.spsdk_hashes import parse_hash_algorithm

CONTAINER_TAG = b"\x87"
SIGNATURE_BLOCK_TAG = b"\x90"


def is_signed_by_root_key(data: bytes) -> bool:
    """Returns whether `data` is the signed part of an AHAB container without a certificate.

    Such data contains the public key that must sign it. A certificate follows the signature.
    """
    block = data[int.from_bytes(data[12:14], "little") :]
    return data[3:4] == CONTAINER_TAG and block[3:4] == SIGNATURE_BLOCK_TAG and block[4:6] == bytes(2)


class LeafsignProvider(SignatureProvider):  # type: ignore[misc, unused-ignore]
    """Signs the digest that the image's SRK table selects, as bare LMS."""

    identifier = "leafsign"

    def __init__(
        self,
        key: str,
        config: str | None = None,
        public_key: str | None = None,
        hash_alg: SpsdkEnum | str | None = None,
        search_paths: list[str] | None = None,
        pss_padding: Any = None,
    ) -> None:
        """`config` is the client file, by default LEAFSIGN_CONFIG. `public_key` is a file with the expected key.

        SPSDK passes the other arguments.
        """
        if not IS_LMS_SUPPORTED:
            raise SPSDKError("SPSDK needs pyhsslms for LMS keys: install leafsign[spsdk]")
        self._key = key
        self._hash_algorithm = parse_hash_algorithm(hash_alg, "sha256")
        try:
            self._client = Client.from_config(config and find_file(config, search_paths=search_paths))
            self._public_key = self._client.get_public_key(key, format="lms")
        except (LeafsignError, ValueError) as error:
            raise SPSDKError(f"leafsign key {key!r}: {error}") from error
        self._expected_key = self._public_key if public_key is None else load_binary(public_key, search_paths)

    @property
    def signature_length(self) -> int:
        return int(PublicKeyLMS.parse(self._public_key).signature_size)

    def verify_public_key(self, public_key: PublicKey) -> bool:
        return isinstance(public_key, PublicKeyLMS) and public_key.export() == self._public_key

    def sign(self, data: bytes) -> bytes:
        # SPSDK compares the keys only after it has signed, and so after a leaf is spent.
        if is_signed_by_root_key(data) and self._public_key not in data:
            raise SPSDKError(f"leafsign key {self._key!r} does not match the SRK that used_srk_id selects")
        digest = get_hash(data, self._hash_algorithm)
        try:
            return self._client.sign(self._key, digest, public_key=self._expected_key, prehash="none", format="lms")
        except (LeafsignError, ValueError) as error:
            text = f"leafsign key {self._key!r}: {error}"
            if isinstance(error, LeafsignError) and error.code == "approval_pending":
                text += f"; run `leafsign approval request --key {self._key} {hashlib.sha256(digest).hexdigest()}`"
            raise SPSDKError(text) from error

"""The signature provider `type=leafsign;key=NAME` of NXP's SPSDK."""

import hashlib
from typing import Any

from spsdk.crypto.hash import EnumHashAlgorithm
from spsdk.crypto.keys import PublicKey, PublicKeyLMS
from spsdk.crypto.lms import IS_LMS_SUPPORTED
from spsdk.crypto.signature_provider import SignatureProvider
from spsdk.exceptions import SPSDKError
from spsdk.utils.misc import find_file

from leafsign import Client, LeafsignError


class LeafsignProvider(SignatureProvider):  # type: ignore[misc, unused-ignore]
    """Signs the digest that the image's SRK table selects, as bare LMS."""

    identifier = "leafsign"

    def __init__(
        self,
        key: str,
        config: str | None = None,
        hash_alg: EnumHashAlgorithm | str | None = None,
        search_paths: list[str] | None = None,
        pss_padding: Any = None,
    ) -> None:
        """`config` is the client file, by default LEAFSIGN_CONFIG. SPSDK passes the other arguments."""
        if not IS_LMS_SUPPORTED:
            raise SPSDKError("SPSDK needs pyhsslms for LMS keys: install leafsign[spsdk]")
        self._key = key
        self._hash_name = (hash_alg.label if isinstance(hash_alg, EnumHashAlgorithm) else hash_alg or "sha256").lower()
        try:
            self._client = Client.from_config(config and find_file(config, search_paths=search_paths))
            self._public_key = self._client.get_public_key(key, format="lms")
        except (LeafsignError, ValueError) as error:
            raise SPSDKError(f"leafsign key {key!r}: {error}") from error

    @property
    def signature_length(self) -> int:
        return int(PublicKeyLMS.parse(self._public_key).signature_size)

    def verify_public_key(self, public_key: PublicKey) -> bool:
        return isinstance(public_key, PublicKeyLMS) and public_key.export() == self._public_key

    def sign(self, data: bytes) -> bytes:
        digest = hashlib.new(self._hash_name, data).digest()
        try:
            return self._client.sign(self._key, digest, public_key=self._public_key, prehash="none", format="lms")
        except LeafsignError as error:
            raise SPSDKError(f"leafsign key {self._key!r}: {error}") from error

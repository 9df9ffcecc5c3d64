"""The option `hash_alg` of the SPSDK providers."""

from spsdk.crypto.hash import EnumHashAlgorithm
from spsdk.utils.spsdk_enum import SpsdkEnum


def parse_hash_algorithm(hash_alg: SpsdkEnum | str | None, default_label: str) -> EnumHashAlgorithm:
    """SPSDK passes one enum for an image, another for a certificate, and the text of a signer's configuration."""
    if hash_alg is None:
        hash_alg = default_label
    return EnumHashAlgorithm.from_label((hash_alg if isinstance(hash_alg, str) else hash_alg.label).lower())

"""Signing and verification. Retries, failover and the checks of signatures are those of the Rust client."""

from __future__ import annotations

import os
from collections.abc import Iterable, Iterator, Mapping, Sized

from leafsign import _native
from leafsign.errors import ConfigError, LeafsignError

# The command imports this module too, and `typing` would add to the time of each start.
TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Literal, TypeAlias

    Buffer: TypeAlias = bytes | bytearray | memoryview
    Prehash: TypeAlias = Literal["none", "sha256", "sha384", "sha512"]
    SignatureFormat: TypeAlias = Literal["hss", "lms"]
    PublicKeyFormat: TypeAlias = Literal["raw", "lms", "der", "pem", "c", "c-lms"]


class _SignArguments:
    """What all signing methods pass to the native module."""

    def __init__(
        self,
        key: str,
        public_key: Buffer | str | None,
        prehash: Prehash | None,
        format: SignatureFormat | None,
        annotations: Mapping[str, str] | None,
    ) -> None:
        self.key, self.prehash, self.format = key, prehash, format
        self.public_key = None if public_key is None else _encode_value("public_key", public_key)
        self.annotations = dict(annotations or {})


def _convert_bytes(name: str, value: Buffer) -> bytes:
    if not isinstance(value, (bytes, bytearray, memoryview)):
        raise TypeError(f"{name} is of type {type(value).__name__}, expected bytes")
    return bytes(value)


def _encode_value(name: str, value: Buffer | str) -> bytes:
    """A key or a signature may be text, such as PEM or Base64."""
    return value.encode() if isinstance(value, str) else _convert_bytes(name, value)


def _convert_message(message: Buffer | os.PathLike[str]) -> bytes | os.PathLike[str]:
    if isinstance(message, str):
        raise TypeError("message is a str: encode it, or pass a file as pathlib.Path")
    return message if isinstance(message, os.PathLike) else _convert_bytes("message", message)


class Client:
    """A connection to one cluster. Share one per process: threads may use it at once, and so may forked children."""

    def __init__(self, native_client: _native.Client) -> None:
        self._native_client = native_client

    @classmethod
    def from_config(cls, path: str | os.PathLike[str] | None = None, *, token: str | None = None) -> Client:
        """Reads the client file at `path`, or at LEAFSIGN_CONFIG.

        `token` overrides LEAFSIGN_TOKEN, which overrides the file's token. Without any, the first call logs in with
        the CI job's OIDC ID token.
        """
        path = path or os.environ.get("LEAFSIGN_CONFIG")
        if not path:
            raise ConfigError("no client file: pass its path or set LEAFSIGN_CONFIG")
        return cls(_native.Client(path, token))

    def sign(
        self,
        key: str,
        message: Buffer | os.PathLike[str],
        request_id: str | None = None,
        *,
        public_key: Buffer | str | None = None,
        prehash: Prehash | None = None,
        format: SignatureFormat | None = None,
        annotations: Mapping[str, str] | None = None,
    ) -> bytes:
        """Returns the verified signature of `message`. A path is streamed in fixed memory.

        `request_id` derives from the message by default, so a repeated call spends no leaf. With `public_key`, a
        cluster that has another key signs nothing. The key's profile sets the defaults of `prehash` and `format`.
        `annotations` go to the audit log.
        """
        arguments = _SignArguments(key, public_key, prehash, format, annotations)
        return self._native_client.sign(arguments, _convert_message(message), request_id)

    def sign_batch(
        self,
        key: str,
        messages: Iterable[Buffer],
        request_ids: Iterable[str | None] | None = None,
        *,
        public_key: Buffer | str | None = None,
        prehash: Prehash | None = None,
        format: SignatureFormat | None = None,
        annotations: Mapping[str, str] | None = None,
    ) -> list[bytes]:
        """Returns the signatures of `sign_stream` as a list."""
        return list(
            self.sign_stream(
                key,
                messages,
                request_ids,
                public_key=public_key,
                prehash=prehash,
                format=format,
                annotations=annotations,
            )
        )

    def sign_stream(
        self,
        key: str,
        messages: Iterable[Buffer],
        request_ids: Iterable[str | None] | None = None,
        *,
        public_key: Buffer | str | None = None,
        prehash: Prehash | None = None,
        format: SignatureFormat | None = None,
        annotations: Mapping[str, str] | None = None,
    ) -> Iterator[bytes]:
        """Yields the verified signature of each message, in order and in bounded memory. The options are those of `sign`.

        It reads and signs up to 4,000 messages ahead at first, and up to 64,000 later. It raises the error of the first
        message that fails, with that message's `index`. Later messages may be signed by then, and a rerun spends no
        second leaf on them.
        """
        for name, values in [("messages", messages), ("request_ids", request_ids)]:
            if isinstance(values, (str, bytes, bytearray, memoryview)):
                raise TypeError(f"{name} is one {type(values).__name__} value, expected an iterable of them")
        if isinstance(messages, Sized) and isinstance(request_ids, Sized) and len(messages) != len(request_ids):
            raise ValueError(f"there are {len(request_ids)} request_ids for {len(messages)} messages")
        pairs = (
            ((message, None) for message in messages)
            if request_ids is None
            else zip(messages, request_ids, strict=True)
        )
        requests = ((_convert_bytes("a message", message), request_id) for message, request_id in pairs)
        arguments = _SignArguments(key, public_key, prehash, format, annotations)
        return _yield_signatures(self._native_client.start_stream(arguments, requests))

    def get_public_key(self, key: str, *, format: PublicKeyFormat | None = None) -> bytes:
        """Returns the key's public key. The default `format` is `raw`, or that of the key's profile."""
        return self._native_client.get_public_key(key, format)


def _yield_signatures(stream: _native.SignatureStream) -> Iterator[bytes]:
    index = 0
    while True:
        signatures, error = stream.take_signatures()
        yield from signatures
        index += len(signatures)
        if isinstance(error, LeafsignError):
            error.index, error.args = index, (f"message {index}: {error}",)
        if error is not None:
            # The traceback keeps this frame, and with it the running calls.
            del stream
            raise error
        if not signatures:
            return


def verify(
    public_key: Buffer | str, message: Buffer | os.PathLike[str], signature: Buffer | str, *, prehash: Prehash = "none"
) -> None:
    """Raises InvalidSignatureError unless `signature` is valid. It needs no cluster.

    The key and the signature may have any encoding that `leafsign verify` reads.
    """
    _native.verify(
        _encode_value("public_key", public_key),
        _convert_message(message),
        _encode_value("signature", signature),
        prehash,
    )

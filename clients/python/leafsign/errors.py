"""The exceptions of the package. Invalid arguments raise ValueError or TypeError, and unreadable files OSError."""


class LeafsignError(Exception):
    """A failed call. `code` is the API's error code, if the cluster has sent one."""

    def __init__(self, message: str, code: str | None = None) -> None:
        super().__init__(message)
        self.code = code
        #: In a batch or a stream, the index of the message that failed.
        self.index: int | None = None


class ConfigError(LeafsignError):
    """The client file, its certificates or the token are unusable."""


class RefusedError(LeafsignError):
    """The request was refused, and has spent no leaf."""


class UnavailableError(LeafsignError):
    """The outcome is unknown. The same call again settles it, and spends no second leaf."""


class InvalidSignatureError(LeafsignError):
    """A signature does not match its message and its public key."""

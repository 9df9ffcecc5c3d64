"""Client for the leafsign HSS/LMS signing service.

client = leafsign.Client.from_config("client.toml")
signature = client.sign("firmware", b"manifest")
leafsign.verify(client.get_public_key("firmware"), b"manifest", signature)
"""

from leafsign._native import VERSION as __version__
from leafsign.client import Client, verify
from leafsign.errors import ConfigError, InvalidSignatureError, LeafsignError, RefusedError, UnavailableError

__all__ = [
    "Client",
    "ConfigError",
    "InvalidSignatureError",
    "LeafsignError",
    "RefusedError",
    "UnavailableError",
    "__version__",
    "verify",
]

"""Creates a team with the package `generated`, retries on a second signer, and prints the retry's status.

Arguments: both signers' URLs, the CA file, an admin token, and optionally the `Authorization` scheme.
"""

import ssl
import sys
from typing import Any

import generated
from generated import models
from generated.api.health import get_time
from generated.api.teams import create_team


def main(first_url: str, retry_url: str, ca_file: str, token: str, scheme: str | None = None) -> None:
    def create_client(url: str) -> Any:
        context = ssl.create_default_context(cafile=ca_file)
        options = {"prefix": scheme} if scheme else {}
        return generated.AuthenticatedClient(url, token, verify_ssl=context, httpx_args={"trust_env": False}, **options)

    identity = f"{get_time.sync(client=create_client(first_url)).time_ms}:nonce"
    arguments = {"body": models.TeamSpec(name="team"), "leafsign_operation": identity}
    for _ in range(2):
        response = create_team.sync_detailed(client=create_client(first_url), **arguments)
        assert response.status_code == 201, response
    print(int(create_team.sync_detailed(client=create_client(retry_url), **arguments).status_code))


if __name__ == "__main__":
    main(*sys.argv[1:])

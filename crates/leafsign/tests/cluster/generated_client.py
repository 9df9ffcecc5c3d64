"""Uses the package `generated`, which openapi-python-client wrote, against a signer.

Arguments: the signer's URL, the CA file and an admin token.
"""

import base64
import importlib
import io
import pkgutil
import ssl
import sys
from typing import Any

import generated
import pyhsslms
from generated import models
from generated.types import File


def main(url: str, ca_file: str, token: str) -> None:
    modules = pkgutil.walk_packages(generated.__path__, "generated.")
    operations = {module.name.rsplit(".", 1)[1]: importlib.import_module(module.name) for module in modules}
    context = ssl.create_default_context(cafile=ca_file)
    client = generated.AuthenticatedClient(url, token, verify_ssl=context, httpx_args={"trust_env": False})

    def call_operation(name: str, *args: str, expected_status: int = 200, **kwargs: object) -> Any:
        response = operations[name].sync_detailed(*args, client=client, **kwargs)
        assert response.status_code == expected_status, (name, response)
        return response.parsed

    call_operation("check_readiness")
    call_operation("create_key", body=models.CreateKeyBody(name="new", params="h5w4"), expected_status=201)
    assert "new" in [key.name for key in call_operation("list_keys").keys]
    public_key = pyhsslms.HssPublicKey.deserialize(call_operation("get_public_key", "new").payload.read())

    signature = call_operation("sign_message", "new", body=File(io.BytesIO(b"message")), idempotency_key="build-1")
    assert public_key.verify(b"message", signature.payload.read())
    digest = f"sha-256=:{base64.b64encode(bytes(32)).decode()}:"
    call_operation("sign_message", "new", body=File(io.BytesIO(b"other")), content_digest=digest, expected_status=400)
    items = [models.SignBatchItem(message=message) for message in (base64.b64encode(b"other").decode(), "!")]
    signed, failed = call_operation("sign_batch", "new", body=models.SignBatchBody(requests=items)).results
    assert public_key.verify(b"other", base64.b64decode(signed.signature))
    assert failed.error.code == models.ErrorCode.INVALID_REQUEST
    assert call_operation("get_key", "new").spent == 2
    assert call_operation("get_key", "absent", expected_status=404).code == models.ErrorCode.NOT_FOUND
    assert call_operation("freeze_key", "new").state == models.KeyState.FROZEN

    identity = f"{call_operation('get_time').time_ms}:nonce"
    for _ in range(2):
        team = models.TeamSpec(name="team")
        call_operation("create_team", body=team, leafsign_operation=identity, expected_status=201)
    assert call_operation("update_team", "team", body=models.TeamUpdate(grant_keys=["new"])).keys == ["new"]
    new_token = call_operation("create_token", "team", body=models.CreateTokenBody(), expected_status=201)
    assert [token.id for token in call_operation("list_tokens", "team").tokens] == [new_token.id]
    call_operation("revoke_token", "team", new_token.id, expected_status=204)

    records = call_operation("search_audit").records
    assert next(record.binding.request_id for record in records if hasattr(record, "binding")) == "build-1"
    assert any("team" in record.admin.action for record in records if hasattr(record, "admin"))


if __name__ == "__main__":
    main(*sys.argv[1:])

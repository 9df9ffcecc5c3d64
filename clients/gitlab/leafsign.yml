# A job that extends `.leafsign` has the command, and is logged in with its OIDC ID token. It sets:
#   LEAFSIGN_CONFIG   the client file, without a token
#   LEAFSIGN_PACKAGE  what pip installs, such as a wheel or a version from your package index
.leafsign:
  image: python:3
  id_tokens:
    LEAFSIGN_ID_TOKEN:
      aud: leafsign
  before_script:
    - environment=$(mktemp -d)
    - python3 -m venv "$environment"
    - '"$environment/bin/pip" install --quiet "${LEAFSIGN_PACKAGE:?set it to a wheel or a requirement}"'
    - mkdir "$environment/command" && cp "$environment/bin/leafsign" "$environment/command"
    - export PATH="$environment/command:$PATH"
    - LEAFSIGN_TOKEN=$(leafsign login)
    - export LEAFSIGN_TOKEN

name: Set up leafsign
description: Installs the leafsign command and logs in with the job's OIDC ID token.
inputs:
  config:
    description: The client file, without a token. The job needs the permission `id-token` with the value `write`.
    required: true
  package:
    description: >-
      What pip installs, such as a wheel or a version from your package index. By default, the source beside
      this action is compiled, which needs Rust.
    required: false
  team:
    description: The team to log in as, if the rules of several teams match. By default, the job's LEAFSIGN_TEAM.
    required: false
runs:
  using: composite
  steps:
    - name: Install leafsign
      shell: bash
      env:
        PACKAGE: ${{ inputs.package }}
      run: |
        environment=$RUNNER_TEMP/leafsign
        python3 -m venv "$environment"
        scripts=$environment/bin
        [ "$RUNNER_OS" != Windows ] || scripts=$environment/Scripts
        "$scripts/python" -m pip install --quiet "${PACKAGE:-$GITHUB_ACTION_PATH/../python}"
        # Only this command goes on the PATH, so the job keeps its own Python.
        mkdir -p "$environment/command"
        cp "$scripts"/leafsign* "$environment/command"
        echo "$environment/command" >>"$GITHUB_PATH"
    - name: Log in
      shell: bash
      env:
        CONFIG: ${{ inputs.config }}
        TEAM: ${{ inputs.team }}
      run: |
        # Later steps need the team too, to log in again once this login has expired.
        if [ -n "$TEAM" ]; then
          export LEAFSIGN_TEAM=$TEAM
          printf 'LEAFSIGN_TEAM=%s\n' "$TEAM" >>"$GITHUB_ENV"
        fi
        config=$(python3 -c 'import os, sys; print(os.path.abspath(sys.argv[1]))' "$CONFIG")
        token=$(leafsign --config "$config" login)
        echo "::add-mask::$token"
        printf 'LEAFSIGN_CONFIG=%s\nLEAFSIGN_TOKEN=%s\n' "$config" "$token" >>"$GITHUB_ENV"

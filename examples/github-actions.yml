# A release workflow for a runner that reaches the signers. The repository
# holds signing/client.toml (without a token), its ca_file, and the pinned public key.
# The job logs in with its ID token, so an admin must create a login rule (docs/using/ci-login.md).
name: release
on:
  push:
    tags: ["v*"]
jobs:
  release:
    runs-on: self-hosted
    # Listing one permission removes all others, and the checkout of a private repository needs `contents`.
    permissions:
      contents: read
      id-token: write
    steps:
      - uses: actions/checkout@v4
      - name: Build
        run: make dist
      - uses: platform/leafsign/clients/github-action@v0.6.0
        with:
          config: signing/client.toml
      - name: Sign
        run: leafsign sign --key firmware --public-key signing/firmware.pem dist/*
      - uses: actions/upload-artifact@v4
        with:
          name: signed-firmware
          path: dist/

# A release job. The repository holds signing/client.toml (without a token), its ca_file, and the pinned public key.
# An admin must create a login rule (docs/using/ci-login.md).
include:
  - project: platform/leafsign
    ref: v0.6.0
    file: clients/gitlab/leafsign.yml

sign:
  extends: .leafsign
  rules:
    - if: $CI_COMMIT_TAG
  variables:
    LEAFSIGN_CONFIG: $CI_PROJECT_DIR/signing/client.toml
    LEAFSIGN_PACKAGE: https://packages.example/leafsign-0.6.0-cp310-abi3-manylinux_2_34_x86_64.whl
  script:
    - leafsign sign --key firmware --public-key signing/firmware.pem dist/*
  artifacts:
    paths: [dist/]

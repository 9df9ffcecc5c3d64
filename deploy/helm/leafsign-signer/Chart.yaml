apiVersion: v2
name: leafsign-signer
description: An autoscaled pool of leafsign signers
type: application
version: 0.6.0
appVersion: 0.6.0
# The first release in which a `preStop` hook can sleep without a shell.
kubeVersion: ">=1.30.0-0"

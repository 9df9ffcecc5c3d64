apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  {{- include "leafsign.metadata" . | nindent 2 }}
spec:
  maxUnavailable: 20%
  selector:
    matchLabels:
      {{- include "leafsign.selectorLabels" . | nindent 6 }}

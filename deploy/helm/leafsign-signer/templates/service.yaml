apiVersion: v1
kind: Service
metadata:
  {{- include "leafsign.metadata" . | nindent 2 }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  {{- if eq .Values.service.type "Headless" }}
  clusterIP: None
  {{- else }}
  type: {{ .Values.service.type }}
  {{- end }}
  selector:
    {{- include "leafsign.selectorLabels" . | nindent 4 }}
  ports:
    - { name: https, port: {{ .Values.service.port }}, targetPort: https }

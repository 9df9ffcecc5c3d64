{{- define "leafsign.selectorLabels" -}}
app.kubernetes.io/name: {{ .Chart.Name }}
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* Every object has the release's name, so the pool's host name is RELEASE.NAMESPACE.svc. */}}
{{- define "leafsign.metadata" -}}
name: {{ .Release.Name | quote }}
labels:
  {{- include "leafsign.selectorLabels" . | nindent 2 }}
  app.kubernetes.io/version: {{ .Chart.AppVersion | quote }}
  app.kubernetes.io/managed-by: {{ .Release.Service }}
{{- end }}

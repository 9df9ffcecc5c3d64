apiVersion: apps/v1
kind: Deployment
metadata:
  {{- include "leafsign.metadata" . | nindent 2 }}
spec:
  {{- if not .Values.autoscaling.enabled }}
  replicas: {{ .Values.replicaCount }}
  {{- end }}
  strategy:
    rollingUpdate: { maxUnavailable: 0, maxSurge: 25% }
  selector:
    matchLabels:
      {{- include "leafsign.selectorLabels" . | nindent 6 }}
  template:
    metadata:
      labels:
        {{- include "leafsign.selectorLabels" . | nindent 8 }}
      annotations: {{ toJson .Values.podAnnotations }}
    spec:
      automountServiceAccountToken: false
      # A Service named `leafsign` would otherwise set variables that start with LEAFSIGN_.
      enableServiceLinks: false
      # After SIGTERM, a signer gives its requests 30 s, and the end of its session 2 s.
      terminationGracePeriodSeconds: {{ add .Values.shutdownDelaySeconds 40 }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        seccompProfile: { type: RuntimeDefault }
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      affinity: {{ toJson .Values.affinity }}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels:
              {{- include "leafsign.selectorLabels" . | nindent 14 }}
      containers:
        - name: signer
          {{- $repository := required "set image.repository to the image of deploy/Dockerfile" .Values.image.repository }}
          image: "{{ $repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
          args:
            - signer
            - --config=/etc/leafsign/signer/config.toml
            - --data-dir=/var/lib/leafsign
            - "--listen=[::]:{{ .Values.service.port }}"
            - "--metrics-listen=[::]:{{ .Values.metricsPort }}"
          ports:
            - { name: https, containerPort: {{ .Values.service.port }} }
            - { name: metrics, containerPort: {{ .Values.metricsPort }} }
          # Both use the metrics port, since an overloaded signer refuses new connections to its API.
          readinessProbe:
            httpGet: { path: /readyz, port: metrics }
            periodSeconds: 1
            timeoutSeconds: 2
            failureThreshold: 5
          # It does not depend on the ledger: a signer that has stayed up lets restarted replicas resume.
          livenessProbe:
            httpGet: { path: /metrics, port: metrics }
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 6
          lifecycle:
            preStop:
              sleep: { seconds: {{ .Values.shutdownDelaySeconds }} }
          resources: {{ toJson .Values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            # Without `subPath`, so that running pods get renewed certificates and new revocations.
            - { name: files, mountPath: /etc/leafsign/signer, readOnly: true }
            - { name: data, mountPath: /var/lib/leafsign }
      volumes:
        - name: files
          secret:
            secretName: {{ required "set secretName to the Secret with the pool's files" .Values.secretName | quote }}
            # 0440
            defaultMode: 288
        - name: data
          emptyDir: { sizeLimit: {{ .Values.dataSizeLimit }} }

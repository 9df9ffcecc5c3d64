image:
  # Required: where you have pushed the image of deploy/Dockerfile.
  repository: ""
  # The chart's appVersion by default.
  tag: ""
imagePullSecrets: []

# Required: the Secret with the files of the pool's directory from `leafsign cluster init`.
secretName: ""

service:
  # Headless gives the name one address per ready pod, and leafsign's clients spread over them.
  # With ClusterIP or LoadBalancer, each connection reaches one pod.
  type: Headless
  # The port of the pool in the spec. The pods listen on it too, as a headless Service requires.
  port: 7101
  annotations: {}
metricsPort: 9101

autoscaling:
  enabled: true
  minReplicas: 3
  maxReplicas: 30
  # Of the requested CPU. The other half absorbs a failure, or a step of the load until new pods serve.
  targetCPUUtilizationPercentage: 50
# Without autoscaling.
replicaCount: 3

# A signer starts one hashing thread per core of its limit.
resources:
  requests: { cpu: 2, memory: 1Gi }
  limits: { cpu: 2, memory: 2Gi }
# For each pod's mark and large messages. Keep it above the signer's `max_spool_len`, 8 GiB by default.
dataSizeLimit: 9Gi

# A pod that stops keeps serving for this long, until DNS caches and load balancers have dropped it.
shutdownDelaySeconds: 35

podAnnotations: {}
nodeSelector: {}
tolerations: []
affinity: {}

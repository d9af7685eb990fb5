# Built from the Dockerfile, such as registry.example.com/tidewell:0.5.0. Required.
image: ""
# Each role's pods read the Secret of this name plus a hyphen and the role. Its key credentials.json holds that role's
# file from `tidewell credentials --roles`. Required.
roleSecrets: ""
# In place of roleSecrets, only until an upgrade from 0.3.0 is final: one Secret with the cluster's own file, for all pods.
credentialsSecret: ""
# The URL by which clients reach the gateways. Required.
publicUrl: ""
# A Secret of type kubernetes.io/tls. Without one the gateways serve plain HTTP, for an ingress that ends TLS.
# The chart then refuses a serviceType other than ClusterIP, and an http:// publicUrl on a public address.
tlsSecret: ""
# The pods' ServiceAccount, for keys to the store that come from a role. A role's own serviceAccountName overrides it.
serviceAccountName: default
serviceType: ClusterIP
storageClassName: ""
# Each pod takes its zone from its label topology.kubernetes.io/zone, and refuses to start without one.
# With false, no pod has a zone, so the loss of one zone can lose commits.
zones: true

store:
  # The S3 endpoint. Required.
  url: ""
  # The bucket, which must serve only this cluster. Required.
  bucket: ""
  region: us-east-1
  # For every role, such as --store-keys=web-identity or --store-encryption=kms.
  options: []

# Adds and removes computes, down to roles.compute.replicas. It needs an adapter that serves the pods' metric
# tidewell_compute_demand_permille through Kubernetes' custom metrics API.
autoscaler:
  enabled: false
  computesMax: 12
  # The mean demand to aim for. At 1000 a compute's threads are just enough.
  demandPermille: 600

# drainSeconds bounds how long a stopping pod moves its work away. A gateway serves on for all of that time.
roles:
  catalog:
    # Fixed at the first install.
    replicas: 3
    disk: 20Gi
    drainSeconds: 10
    options: []
    resources: { requests: { cpu: 1, memory: 1Gi } }
  log:
    # Two in each of three zones, so that three are left when a zone is lost.
    replicas: 6
    # A log node needs no keys to the store.
    serviceAccountName: default
    disk: 50Gi
    drainSeconds: 120
    options: [--log-disk-limit-mb=40000]
    resources: { requests: { cpu: 1, memory: 1Gi } }
  page:
    replicas: 3
    disk: 100Gi
    drainSeconds: 120
    options: []
    resources: { requests: { cpu: 2, memory: 4Gi } }
  compute:
    replicas: 3
    disk: 50Gi
    drainSeconds: 120
    options: []
    resources: { requests: { cpu: 2, memory: 4Gi } }
  gateway:
    replicas: 2
    disk: 50Gi
    drainSeconds: 15
    options: []
    resources: { requests: { cpu: 1, memory: 6Gi } }

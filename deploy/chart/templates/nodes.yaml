{{- $domain := printf "%s-nodes.%s.svc" .Release.Name .Release.Namespace }}
{{- $members := list }}
{{- range until (int .Values.roles.catalog.replicas) }}
{{- $members = append $members (printf "%s-catalog-%d.%s:7100" $.Release.Name . $domain) }}
{{- end }}
{{- range $role, $values := .Values.roles }}
{{- $name := printf "%s-%s" $.Release.Name $role }}
{{- $labels := dict "app.kubernetes.io/name" "tidewell" "app.kubernetes.io/instance" $.Release.Name "app.kubernetes.io/component" $role }}
{{- $hasTls := and (eq $role "gateway") $.Values.tlsSecret }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{ toJson $labels }}
spec:
  serviceName: {{ $.Release.Name }}-nodes
  {{- if and (eq $role "compute") $.Values.autoscaler.enabled }}
  # A compute's disk holds nothing that outlasts it.
  persistentVolumeClaimRetentionPolicy: { whenScaled: Delete }
  {{- if $.Release.IsUpgrade }}
  # An upgrade that left the count out would take the computes down to one.
  {{- $present := lookup "apps/v1" "StatefulSet" $.Release.Namespace $name | dig "spec" "replicas" 0 }}
  replicas: {{ max $present $values.replicas }}
  {{- end }}
  {{- else }}
  replicas: {{ $values.replicas }}
  {{- end }}
  # The catalog's members must start together. An update still replaces one pod at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{ toJson $labels }}
  template:
    metadata:
      labels: {{ toJson $labels }}
      annotations:
        prometheus.io/scrape: "true"
        prometheus.io/port: "9100"
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: {{ add $values.drainSeconds 45 }}
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
      {{- if has $role (list "catalog" "log") }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{ toJson $labels }}
      {{- end }}
      serviceAccountName: {{ $values.serviceAccountName | default $.Values.serviceAccountName | quote }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{ toJson $labels }}
      containers:
        - name: {{ $role }}
          image: {{ required "set image" $.Values.image | quote }}
          env:
            - name: POD
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - name: MACHINE
              valueFrom: { fieldRef: { fieldPath: spec.nodeName } }
            - name: ZONE
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } }
            {{- if has $role (list "compute" "gateway") }}
            # Pods share a machine, so the node's memory is sized from what this one has asked for.
            - name: TIDEWELL_MEMORY_MB
              valueFrom: { resourceFieldRef: { resource: requests.memory, divisor: 1Mi } }
            {{- end }}
          args:
            - node
            - {{ $role }}
            - --name=$(POD)
            - --machine=$(MACHINE)
            {{- if $.Values.zones }}
            - --zone=$(ZONE)
            - --zone-required
            {{- end }}
            - --listen=0.0.0.0:7100
            - --advertise=$(POD).{{ $domain }}:7100
            - --metrics-listen=0.0.0.0:9100
            - --data-dir=/data/node
            - --credentials=/credentials/credentials.json
            - --catalog={{ join "," $members }}
            - {{ printf "--store-url=%s" (required "set store.url" $.Values.store.url) | quote }}
            - {{ printf "--store-bucket=%v" (required "set store.bucket. A release that has run without it has the bucket tidewell" $.Values.store.bucket) | quote }}
            - {{ printf "--store-region=%s" $.Values.store.region | quote }}
            {{- range $.Values.store.options }}
            - {{ quote . }}
            {{- end }}
            - --drain-ms={{ mul $values.drainSeconds 1000 }}
            {{- if eq $role "gateway" }}
            - {{ printf "--public-url=%s" (required "set publicUrl" $.Values.publicUrl) | quote }}
            {{- if $hasTls }}
            - --tls-cert=/tls/tls.crt
            - --tls-key=/tls/tls.key
            {{- else }}
            - --plain-http
            {{- end }}
            {{- end }}
            {{- range $values.options }}
            - {{ quote . }}
            {{- end }}
          ports:
            - { name: node, containerPort: 7100 }
            - { name: metrics, containerPort: 9100 }
          livenessProbe:
            httpGet: { path: /live, port: metrics }
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /ready, port: metrics }
            periodSeconds: 2
            timeoutSeconds: 2
          resources: {{ toJson $values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /data }
            - { name: credentials, mountPath: /credentials, readOnly: true }
            {{- if $hasTls }}
            - { name: tls, mountPath: /tls, readOnly: true }
            {{- end }}
      volumes:
        - name: credentials
          secret:
            {{- if $.Values.roleSecrets }}
            secretName: {{ printf "%s-%s" $.Values.roleSecrets $role | quote }}
            {{- else }}
            secretName: {{ required "set roleSecrets" $.Values.credentialsSecret | quote }}
            {{- end }}
            defaultMode: 288
        {{- if $hasTls }}
        - name: tls
          secret:
            secretName: {{ quote $.Values.tlsSecret }}
            defaultMode: 288
        {{- end }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests:
            storage: {{ $values.disk }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{ toJson $labels }}
{{- end }}

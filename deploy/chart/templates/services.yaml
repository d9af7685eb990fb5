{{- if and (not .Values.tlsSecret) (ne .Values.serviceType "ClusterIP") }}
{{- fail (printf "a service of type %s would take tokens over plain HTTP: set tlsSecret, or use ClusterIP behind an ingress that ends TLS" .Values.serviceType) }}
{{- end }}
{{- $private := `^http://([\w-]+|[\w.-]+\.(svc|local|localhost|internal)\.?|(10\.\d+|127\.\d+|192\.168|172\.(1[6-9]|2\d|3[01]))\.\d+\.\d+|\[(::1|f[cd][0-9a-f]{2}:[0-9a-f:]*)\])(:\d+)?(/|$)` }}
{{- $url := lower (trim .Values.publicUrl) }}
{{- if and (hasPrefix "http://" $url) (not (regexMatch $private $url)) }}
{{- fail "publicUrl would have clients send their tokens over plain HTTP to a public address: give an https:// URL" }}
{{- end }}
# Gives each pod a name. A node must be reached before it can become ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: tidewell
    app.kubernetes.io/instance: {{ .Release.Name }}
  ports:
    - { name: node, port: 7100 }
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  type: {{ .Values.serviceType }}
  selector:
    app.kubernetes.io/name: tidewell
    app.kubernetes.io/instance: {{ .Release.Name }}
    app.kubernetes.io/component: gateway
  ports:
    - name: {{ if .Values.tlsSecret }}https{{ else }}http{{ end }}
      port: {{ if .Values.tlsSecret }}443{{ else }}80{{ end }}
      targetPort: node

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

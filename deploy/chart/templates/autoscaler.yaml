{{- if .Values.autoscaler.enabled }}
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ .Release.Name }}-compute
spec:
  scaleTargetRef: { apiVersion: apps/v1, kind: StatefulSet, name: {{ .Release.Name }}-compute }
  minReplicas: {{ .Values.roles.compute.replicas }}
  maxReplicas: {{ .Values.autoscaler.computesMax }}
  metrics:
    - type: Pods
      pods:
        metric: { name: tidewell_compute_demand_permille }
        target: { type: AverageValue, averageValue: {{ quote .Values.autoscaler.demandPermille }} }
  behavior:
    # Retries inflate the demand, so each step is given time to show its effect.
    scaleUp:
      policies: [{ type: Percent, value: 100, periodSeconds: 30 }]
    # One at a time, so that the others take its databases before the next one drains.
    scaleDown:
      stabilizationWindowSeconds: 600
      policies: [{ type: Pods, value: 1, periodSeconds: {{ add .Values.roles.compute.drainSeconds 60 }} }]
{{- end }}

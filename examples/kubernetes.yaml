# One samebits host in each pod. UNTRIED: this has not been run on a real Kubernetes cluster.
#
# It expects an image with `samebits[s3]` and the data, and these three objects:
#   kubectl create configmap samebits-job --from-file=job.toml
#   kubectl create secret generic samebits-peers --from-literal=secret="$(openssl rand -hex 32)"
#   kubectl create secret generic samebits-s3 --from-literal=AWS_ACCESS_KEY_ID=... \
#       --from-literal=AWS_SECRET_ACCESS_KEY=... --from-literal=AWS_REGION=...
#
# Hosts find each other through the bucket, so there is no Service.
apiVersion: batch/v1
kind: Job
metadata:
  name: samebits
spec:
  parallelism: 8
  completions: 8
  backoffLimit: 1000
  podFailurePolicy:
    rules:
      # A preempted or evicted pod is replaced, and doesn't count as a failure.
      - action: Ignore
        onPodConditions:
          - type: DisruptionTarget
      # These would repeat. Any other code, such as 75, gets a new pod.
      - action: FailJob
        onExitCodes:
          containerName: host
          operator: In
          values: [1, 2, 3, 4, 5]
  template:
    spec:
      restartPolicy: Never
      # Time for two steps and two saves.
      terminationGracePeriodSeconds: 120
      containers:
        - name: host
          image: registry.example.com/samebits:latest
          command: [samebits, join, /job/job.toml]
          args:
            - --run=s3://my-bucket/runs/first
            - --ranks=16
            - --min-hosts=5
            - --address=$(POD_IP)
            - --secret-file=/peers/secret
          env:
            - name: POD_IP
              valueFrom:
                fieldRef:
                  fieldPath: status.podIP
          envFrom:
            - secretRef:
                name: samebits-s3
          resources:
            limits:
              cpu: "16"
              memory: 64Gi
          volumeMounts:
            - {name: job, mountPath: /job, readOnly: true}
            - {name: peers, mountPath: /peers, readOnly: true}
      volumes:
        - name: job
          configMap:
            name: samebits-job
        - name: peers
          secret:
            secretName: samebits-peers

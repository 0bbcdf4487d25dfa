# One samebits host in each pod, for Kubernetes 1.29 or later.
# UNTRIED: this has never run on a cluster. It fits the published schema, which you can check:
#   pip install kubernetes-validate && kubernetes-validate --strict examples/kubernetes.yaml
#
# It expects the image of examples/Dockerfile, token files in a bucket, and these three objects:
#   samebits init --fleet job.toml    # and put in your model and data
#   kubectl create configmap samebits-job --from-file=job.toml
#   kubectl create secret generic samebits-peers --from-literal=secret="$(openssl rand -hex 32)"
#   kubectl create secret generic samebits-s3 --from-literal=AWS_ACCESS_KEY_ID=... \
#       --from-literal=AWS_SECRET_ACCESS_KEY=... --from-literal=AWS_REGION=...
#
# Then, with VERSION set as in the Dockerfile:
#   envsubst '$VERSION' < examples/kubernetes.yaml | kubectl apply --filename -
#
# Hosts find each other through the bucket, so there is no Service.
apiVersion: batch/v1
kind: Job
metadata:
  name: samebits
spec:
  parallelism: 8
  completions: 8
  # The wait for a new pod doubles with each lost one, even a preempted one, up to ten minutes.
  # These two count each host's losses apart, so that one host's don't delay the others.
  completionMode: Indexed
  backoffLimitPerIndex: 100
  # Give up once fewer than --min-hosts are left.
  maxFailedIndexes: 3
  podFailurePolicy:
    rules:
      # A preempted or evicted pod is replaced, and doesn't count as a failure.
      - action: Ignore
        onPodConditions:
          - type: DisruptionTarget
            status: "True"
      # These would repeat, so this host is given up and the others go on. FailJob would delete
      # them. Any other code, such as 75, gets a new pod.
      - action: FailIndex
        onExitCodes:
          containerName: host
          operator: In
          values: [1, 2, 3, 4, 5]
  template:
    metadata:
      labels:
        app: samebits
    spec:
      restartPolicy: Never
      # Time for two steps and two saves.
      terminationGracePeriodSeconds: 600
      # Keep the hosts in one zone: clouds charge for traffic between zones.
      affinity:
        podAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector:
                matchLabels:
                  app: samebits
      containers:
        - name: host
          # Pin the version: hosts of two releases refuse each other.
          image: registry.example.com/samebits:$VERSION
          command: [samebits, join, /job/job.toml]
          args:
            - --run=s3://my-bucket/runs/first
            - --ranks=16
            - --min-hosts=5
            # A spot node may go sooner than the grace period says. Or google, azure, or none.
            - --notices=aws
            - --address=$(POD_IP)
            - --secret-file=/peers/secret
          env:
            - name: POD_IP
              valueFrom:
                fieldRef:
                  fieldPath: status.podIP
            # A host that computes wrongly is kept out by this name, whichever pod lands there.
            - name: NODE_NAME
              valueFrom:
                fieldRef:
                  fieldPath: spec.nodeName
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

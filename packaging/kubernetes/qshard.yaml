# An example for six nodes in three zones. docs/operations/deployment.md says how to make the two Secrets.
#
# A replacement pod gets a new IP address, so it cannot prove that its predecessor has ended. A pod
# that ended without its last flush (a failed machine, a forced deletion) is only `down` until
# `qshard declare-dead` is run for it. A container that restarts inside its pod keeps the address.
#
# Where a replacement pod can get its predecessor's IP address, `kubectl delete --force` amounts to
# that declaration with --force, and can lose acknowledged writes if the old pod still runs.
apiVersion: v1
kind: Service
metadata:
  name: qshard
spec:
  clusterIP: None
  selector: { app.kubernetes.io/name: qshard }
  ports:
    - { name: https, port: 7401 }
    - { name: binary, port: 7528 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: qshard
spec:
  maxUnavailable: 1
  # A pod that is unready may still hold unflushed writes.
  unhealthyPodEvictionPolicy: IfHealthyBudget
  selector:
    matchLabels: { app.kubernetes.io/name: qshard }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: qshard
spec:
  serviceName: qshard
  replicas: 6
  # After a stop of the whole cluster, the pods must start together.
  podManagementPolicy: Parallel
  updateStrategy: { type: RollingUpdate }
  # A pod is ready once it has joined. Its shards then need time to return to it.
  minReadySeconds: 60
  selector:
    matchLabels: { app.kubernetes.io/name: qshard }
  template:
    metadata:
      labels: { app.kubernetes.io/name: qshard }
    spec:
      # A node stops within 30 s unless the bucket is down. SIGKILL would then discard its unflushed writes.
      terminationGracePeriodSeconds: 900
      # Service links would define QSHARD_* variables.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        seccompProfile: { type: RuntimeDefault }
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: { app.kubernetes.io/name: qshard }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app.kubernetes.io/name: qshard }
      containers:
        - name: qshard
          image: qshard
          args:
            - node
            - --id=$(POD_NAME)
            - --rack=$(MACHINE)
            - --feed=$(ZONE)
            - --bucket=s3://my-bucket/production
            - --listen=:7528
            # The brackets suit both IPv4 and IPv6.
            - --advertise=[$(POD_IP)]:7528
            - --http-listen=:7401
            - --credentials-dir=/etc/qshard/credentials
            - --initial-nodes=6
            - --memory-limit=14GiB
            - --cache-dir=/var/cache/qshard
            - --cache-limit=90GiB
            - --log-format=json
          env:
            - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
            - { name: MACHINE, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
            # Kubernetes 1.35 and later copy this label from the machine.
            - { name: ZONE, valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } } }
            - { name: AWS_REGION, value: us-east-1 }
            # Unlike a variable, a mounted Secret can be replaced under a running node.
            - { name: AWS_SHARED_CREDENTIALS_FILE, value: /etc/qshard/bucket/credentials }
          ports:
            - { name: https, containerPort: 7401 }
            - { name: binary, containerPort: 7528 }
          # There is no liveness probe, because killing a slow node discards its replicas.
          # /readyz would make all pods unready at once, and a rollout deletes unready pods together.
          readinessProbe:
            httpGet: { scheme: HTTPS, port: https, path: /readyz/node }
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 1
          resources:
            # A CPU limit would throttle commits.
            requests: { cpu: "4", memory: 16Gi, ephemeral-storage: 100Gi }
            limits: { memory: 16Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: cache, mountPath: /var/cache/qshard }
            - { name: credentials, mountPath: /etc/qshard/credentials, readOnly: true }
            - { name: bucket, mountPath: /etc/qshard/bucket, readOnly: true }
      volumes:
        - name: cache
          emptyDir: { sizeLimit: 100Gi }
        - name: credentials
          secret: { secretName: qshard-credentials, defaultMode: 0440 }
        - name: bucket
          secret: { secretName: qshard-bucket, defaultMode: 0440 }

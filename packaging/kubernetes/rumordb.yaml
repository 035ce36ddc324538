# A cluster of three nodes, one in each zone. docs/deployment.md creates the Secret rumordb-config.
apiVersion: v1
kind: Service
metadata:
  name: rumordb-nodes
  labels: {app: rumordb}
spec:
  # Gives each pod its DNS name. A node needs its peers to become ready.
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: rumordb}
  ports:
    - {name: peer, port: 7433}
    - {name: gossip, port: 7433, protocol: UDP}
    - {name: http, port: 9433}
---
apiVersion: v1
kind: Service
metadata:
  name: rumordb
  labels: {app: rumordb}
spec:
  selector: {app: rumordb}
  ports:
    - {name: sql, port: 5433}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: rumordb
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: rumordb}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: rumordb
spec:
  serviceName: rumordb-nodes
  replicas: 3
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: rumordb}
  template:
    metadata:
      labels: {app: rumordb}
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 90
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector:
                matchLabels: {app: rumordb}
      containers:
        - name: rumordb
          image: rumordb
          # The node writes markers beside its keys, so they are copied to a volume. It binds the
          # pod's address, because DNS can still have that of the previous pod.
          command:
            - sh
            - -euc
            - |
              umask 077
              mkdir -p /etc/rumordb/node
              cd /etc/rumordb/node
              tar -xzf "/run/secrets/rumordb/n${POD_NAME##*-}.tar.gz"
              sed -i "1i listen_address = \"$POD_IP\"" node.toml
              exec rumordb node --config node.toml
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: POD_IP
              valueFrom:
                fieldRef: {fieldPath: status.podIP}
          ports:
            - {name: sql, containerPort: 5433}
            - {name: peer, containerPort: 7433}
            - {name: gossip, containerPort: 7433, protocol: UDP}
            - {name: http, containerPort: 9433}
          # There is no liveness probe: a restart would only delay a node that recovers.
          readinessProbe:
            httpGet: {path: /ready, port: http}
            periodSeconds: 5
            timeoutSeconds: 4
          resources:
            requests: {cpu: "2", memory: 8Gi}
            limits: {cpu: "2", memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
          volumeMounts:
            - {name: data, mountPath: /var/lib/rumordb}
            - {name: config, mountPath: /etc/rumordb}
            - {name: config-archives, mountPath: /run/secrets/rumordb, readOnly: true}
      volumes:
        - name: config-archives
          secret: {secretName: rumordb-config, defaultMode: 288}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
    # The markers must outlast a replaced data volume.
    - metadata: {name: config}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 1Gi}

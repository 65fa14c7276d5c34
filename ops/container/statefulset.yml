# The followers of a fleet. docs/guide/containers.md has the Secret and the ConfigMap that they need.
# For programs that read blocks. It leads only to ready pods.
apiVersion: v1
kind: Service
metadata: { name: chainsync-api }
spec:
  selector: { app: chainsync }
  ports:
    - { name: api, port: 9334 }
---
# For members and for the operator's commands. It names every pod, ready or not.
apiVersion: v1
kind: Service
metadata: { name: chainsync }
spec:
  clusterIP: None
  # A node is ready only once it has synced, which needs the others.
  publishNotReadyAddresses: true
  selector: { app: chainsync }
  ports:
    - { name: api, port: 9334 }
    - { name: native, port: 9335 }
    - { name: probe, port: 9337 }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: chainsync }
spec:
  serviceName: chainsync
  replicas: 3
  # Otherwise each node would start only after the previous one has synced.
  podManagementPolicy: Parallel
  selector:
    matchLabels: { app: chainsync }
  template:
    metadata:
      labels: { app: chainsync }
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
      containers:
        - name: chainsync
          image: chainsync
          envFrom:
            - configMapRef: { name: chainsync }
          env:
            - { name: CHAINSYNC_NATIVE_LISTEN_ADDRESS, value: "0.0.0.0:9335" }
            - { name: CHAINSYNC_MEMBERS_ONLY, value: "true" }
            - { name: CHAINSYNC_FLEET_KEY_FILE, value: "/etc/chainsync/fleet.key" }
            - { name: CHAINSYNC_API_ADDRESS, value: "0.0.0.0:9334" }
            - { name: CHAINSYNC_API_READ_TOKEN_FILE, value: "/etc/chainsync/read.token" }
            - { name: CHAINSYNC_API_ADMIN_TOKEN_FILE, value: "/etc/chainsync/admin.token" }
            - { name: CHAINSYNC_API_TLS__CERTIFICATE_FILE, value: "/etc/chainsync/api.crt" }
            - { name: CHAINSYNC_API_TLS__KEY_FILE, value: "/etc/chainsync/api.key" }
          ports:
            - { name: api, containerPort: 9334 }
            - { name: native, containerPort: 9335 }
            - { name: probe, containerPort: 9337 }
          startupProbe:
            httpGet: { path: /healthz, port: probe }
            periodSeconds: 2
            failureThreshold: 150
          livenessProbe:
            httpGet: { path: /healthz, port: probe }
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /readyz, port: probe }
            periodSeconds: 5
          resources:
            requests: { cpu: "2", memory: 4Gi }
            limits: { memory: 4Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/chainsync }
            - { name: secrets, mountPath: /etc/chainsync, readOnly: true }
      volumes:
        - name: secrets
          # The default mode lets every user read the files, which chainsync refuses.
          secret: { secretName: chainsync, defaultMode: 0440 }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 50Gi }

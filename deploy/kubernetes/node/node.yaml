apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: node
spec:
  serviceName: node
  replicas: 3
  ordinals:
    start: 1
  # A restarted replica waits for its peers, so they must start together.
  podManagementPolicy: Parallel
  selector:
    matchLabels:
      app.kubernetes.io/name: mtca
  template:
    metadata:
      labels:
        app.kubernetes.io/name: mtca
    spec:
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile:
          type: RuntimeDefault
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  app.kubernetes.io/name: mtca
      initContainers:
        # Files of a Secret volume belong to root, and a node reads only keys that are its user's alone.
        - name: unpack
          image: busybox:1.37.0
          command: [sh, -c, 'tar -xzf "/archives/$HOSTNAME.tar.gz" --strip-components 1 -C /etc/mtca']
          resources:
            requests: { cpu: 10m, memory: 16Mi }
            limits: { memory: 64Mi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: archives, mountPath: /archives, readOnly: true }
            - { name: configuration, mountPath: /etc/mtca }
      containers:
        - name: mtca
          image: mtca:local
          ports:
            - { name: internal, containerPort: 7400 }
            - { name: public, containerPort: 8080 }
            - { name: status, containerPort: 8400 }
          # A node that waits or has halted must keep running, so only readiness uses /ready.
          livenessProbe:
            httpGet: { path: /status, port: status }
            timeoutSeconds: 5
          readinessProbe:
            httpGet: { path: /ready, port: status }
            periodSeconds: 2
          resources:
            requests: { cpu: "2", memory: 4Gi }
            limits: { memory: 4Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: configuration, mountPath: /etc/mtca, readOnly: true }
            - { name: data, mountPath: /var/lib/mtca }
      volumes:
        - name: archives
          secret: { secretName: node, defaultMode: 0440 }
        - name: configuration
          emptyDir: { medium: Memory }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 100Gi }
---
apiVersion: v1
kind: Service
metadata:
  name: node
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: mtca
  ports:
    - { name: internal, port: 7400 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: node
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: IfHealthyBudget
  selector:
    matchLabels:
      app.kubernetes.io/name: mtca

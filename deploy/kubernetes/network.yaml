apiVersion: v1
kind: Service
metadata:
  name: acme
spec:
  type: LoadBalancer
  # Rate limits need the address of the subscriber.
  externalTrafficPolicy: Local
  selector:
    app.kubernetes.io/component: frontend
  ports:
    - { name: https, port: 443, targetPort: public }
---
apiVersion: v1
kind: Service
metadata:
  name: log
spec:
  type: LoadBalancer
  selector:
    app.kubernetes.io/component: reader
  ports:
    - { name: http, port: 80, targetPort: public }
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: mtca
spec:
  podSelector:
    matchLabels:
      app.kubernetes.io/name: mtca
  ingress:
    - ports: [{ port: public }]
    - from: [{ podSelector: {} }]
      ports: [{ port: internal }, { port: status }]

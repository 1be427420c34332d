# Copy this to /etc/grafana/provisioning/dashboards/, and the dashboards to the path below.
apiVersion: 1
providers:
  - name: sojourn
    folder: Sojourn
    type: file
    options: {path: /var/lib/grafana/dashboards/sojourn}

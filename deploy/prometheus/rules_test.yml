rule_files: [rules.yml]
evaluation_interval: 1m

tests:
  - name: unknown, silence and dead collectors never clear a loss alert, and good packets do
    interval: 1m
    input_series:
      # Ten minutes each of 5% loss, unknown, no traffic and no scrapes; then clean traffic after a restart.
      - series: sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="wan",instance="c1"}
        values: 0+50x10 500x19 _x10 0x15
      - series: sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="wan",instance="c1"}
        values: 0+950x10 9530+30x9 9800x9 _x10 0+1000x15
      - series: sojourn_path_unknown_packets_total{src_site="a",dst_site="b",segment="wan",instance="c1"}
        values: 0x10 970+970x9 9700x9 _x10 0x15
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertname="SojournPathLoss", alertstate="firing"}[35m30s])
        eval_time: 40m
        exp_samples:
          - labels: '{alertname="SojournPathLoss",alertstate="firing",severity="critical",src_site="a",dst_site="b",segment="wan"}'
            value: 36
    alert_rule_test:
      - {eval_time: 50m, alertname: SojournPathLoss, exp_alerts: []}

  - name: a path's own threshold applies across a failover, and a few packets raise nothing
    interval: 1m
    input_series:
      - series: sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="wan",instance="c1"}
        values: 0+5x5
      - series: sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="wan",instance="c1"}
        values: 0+1000x5
      - series: sojourn_path_unknown_packets_total{src_site="a",dst_site="b",segment="wan",instance="c1"}
        values: 0x5
      - series: sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="wan",instance="c2"}
        values: _x5 0+5x10
      - series: sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="wan",instance="c2"}
        values: _x5 0+1000x10
      - series: sojourn_path_max_loss_ratio{src_site="a",dst_site="b",segment="wan",instance="c1"}
        values: 0.001x5
      - series: sojourn_path_lost_packets_total{src_site="b",dst_site="a",segment="wan",instance="c1"}
        values: 0+1x15
      - series: sojourn_path_delivered_packets_total{src_site="b",dst_site="a",segment="wan",instance="c1"}
        values: 0+5x15
    alert_rule_test:
      - eval_time: 12m
        alertname: SojournPathLoss
        exp_alerts:
          - exp_labels: {severity: critical, src_site: a, dst_site: b, segment: wan}
            exp_annotations: {summary: Loss from a to b in the wan segment}

  - name: an outage that loses no sample raises its own alert, which ends
    interval: 1m
    input_series:
      - {series: 'sojourn_path_down_seconds_total{src_site="a",dst_site="b",segment="wan",carrier="Blue"}', values: 0x9 5x15}
      - {series: 'sojourn_path_up_seconds_total{src_site="a",dst_site="b",segment="wan",carrier="Blue"}', values: 0+55x25}
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="wan",carrier="Blue"}', values: 0x25}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="wan",carrier="Blue"}', values: 0+5x25}
    alert_rule_test:
      - {eval_time: 9m, alertname: SojournPathOutageSuspected, exp_alerts: []}
      - eval_time: 12m
        alertname: SojournPathOutageSuspected
        exp_alerts:
          - exp_labels: {severity: warning, src_site: a, dst_site: b, segment: wan, carrier: Blue}
            exp_annotations: {summary: Packets from a to b on Blue went in and did not come out}
      - {eval_time: 20m, alertname: SojournPathOutageSuspected, exp_alerts: []}

  - name: a thin path's stray down seconds are no outage, but tries that all fail are
    interval: 1m
    input_series:
      - {series: 'sojourn_path_down_seconds_total{dst_site="b",segment="wan"}', values: 0+2x15}
      - {series: 'sojourn_path_up_seconds_total{dst_site="b",segment="wan"}', values: 0+58x15}
      - {series: 'sojourn_path_lost_packets_total{dst_site="b",segment="wan"}', values: 0x15}
      - {series: 'sojourn_path_delivered_packets_total{dst_site="b",segment="wan"}', values: 0+4x15}
      - {series: 'sojourn_path_down_seconds_total{dst_site="c",segment="wan"}', values: 0+2x15}
      - {series: 'sojourn_path_up_seconds_total{dst_site="c",segment="wan"}', values: 0x15}
      - {series: 'sojourn_path_lost_packets_total{dst_site="c",segment="wan"}', values: 0x15}
      - {series: 'sojourn_path_delivered_packets_total{dst_site="c",segment="wan"}', values: 0x15}
    promql_expr_test:
      - expr: count by (alertname, dst_site) (ALERTS{alertname=~"SojournPath.*", alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="SojournPathOutageSuspected",dst_site="c"}', value: 1}

  - name: a dead probe is one alert
    interval: 1m
    input_series:
      - {series: 'sojourn_cluster_probe_reporting{probe="a1",site="a",instance="c1"}', values: 1 0x30}
      - {series: 'sojourn_cluster_probe_reporting{probe="a1",site="a",instance="c2"}', values: 1 0x30}
      - {series: 'sojourn_cluster_probe_capture_healthy{probe="a1",site="a",instance="c1"}', values: 0 stale}
      - {series: 'sojourn_cluster_probe_reporting{probe="b1",site="b",instance="c1"}', values: 1x31}
      - {series: 'sojourn_cluster_probe_reporting{probe="b1",site="b",instance="c2"}', values: 0x31}
      - {series: 'sojourn_cluster_finality_lag_seconds{instance="c1"}', values: 0+60x31}
      - {series: 'sojourn_collector_ready{instance="c1"}', values: 1x31}
      - {series: 'sojourn_path_unknown_packets_total{src_site="b",dst_site="a",segment="wan"}', values: 0+999x31}
      - {series: 'sojourn_path_lost_packets_total{src_site="b",dst_site="a",segment="wan"}', values: 0x31}
      - {series: 'sojourn_path_delivered_packets_total{src_site="b",dst_site="a",segment="wan"}', values: 0x31}
    promql_expr_test:
      - expr: count by (alertname, probe) (max_over_time(ALERTS{alertstate="firing"}[30m]))
        eval_time: 30m
        exp_samples: [{labels: '{alertname="SojournProbeDown",probe="a1"}', value: 1}]

  - name: every other alert fires on its own cause
    interval: 1m
    input_series:
      - {series: 'sojourn_path_slow_packets_total{src_site="c",dst_site="d"}', values: 0+20x20}
      - {series: 'sojourn_path_bounded_packets_total{src_site="c",dst_site="d"}', values: 0+1000x20}
      - {series: 'sojourn_path_unknown_packets_total{src_site="c",dst_site="d",segment="wan"}', values: 0+999x20}
      - {series: 'sojourn_path_lost_packets_total{src_site="c",dst_site="d",segment="wan"}', values: 0x20}
      - {series: 'sojourn_path_delivered_packets_total{src_site="c",dst_site="d",segment="wan"}', values: 0x20}
      - {series: 'sojourn_cluster_probe_reporting{probe="a1",site="a"}', values: 1x20}
      - {series: 'sojourn_cluster_probe_capture_healthy{probe="a1",site="a"}', values: 0x20}
      - {series: 'sojourn_cluster_probe_clock_error_seconds{probe="a1",site="a"}', values: 0.001x20}
      - {series: 'sojourn_cluster_probe_backlog_seconds{probe="a1",site="a"}', values: 600x20}
      - {series: 'sojourn_cluster_probe_sampling_halvings{probe="a1",site="a"}', values: 1x20}
      - {series: 'sojourn_cluster_collector_reachable{collector="c3",instance="c1"}', values: 0x20}
      - {series: 'sojourn_collector_reaches_etcd{collector="c1"}', values: 0x20}
      - {series: 'sojourn_collector_free_bytes{collector="c1"}', values: 1x20}
      - {series: 'sojourn_collector_result_bytes{collector="c1"}', values: 90x20}
      - {series: 'sojourn_collector_input_bytes{collector="c1"}', values: 9x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="SojournPathDelay"}', value: 1}
          - {labels: '{alertname="SojournPathUnknown"}', value: 1}
          - {labels: '{alertname="SojournProbeBlind"}', value: 1}
          - {labels: '{alertname="SojournProbeClock"}', value: 1}
          - {labels: '{alertname="SojournProbeBacklog"}', value: 1}
          - {labels: '{alertname="SojournProbeOverBudget"}', value: 1}
          - {labels: '{alertname="SojournCollectorDown"}', value: 1}
          - {labels: '{alertname="SojournEtcdUnreachable"}', value: 1}
          - {labels: '{alertname="SojournCollectorDiskLow"}', value: 1}
          - {labels: '{alertname="SojournAbsent"}', value: 1}

  - name: late results with no other cause are an alert
    interval: 1m
    input_series:
      - {series: 'sojourn_cluster_finality_lag_seconds{instance="c1"}', values: 0+60x10}
    alert_rule_test:
      - eval_time: 10m
        alertname: SojournFinalityLate
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: Results are late and no probe explains it; sojourn status says why}

  - name: a loss alert clears once its path is back in the pool
    interval: 1m
    input_series:
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="wan"}', values: 0+50x10 500x15}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="wan"}', values: 0+950x10 9500x15}
      - {series: 'sojourn_path_unknown_packets_total{src_site="a",dst_site="b",segment="wan"}', values: 0x25}
      - {series: 'sojourn_path_lost_packets_total{src_site="a",segment="wan"}', values: 0x25}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",segment="wan"}', values: 0+9000x25}
      - {series: 'sojourn_collector_shards_led{collector="c1"}', values: 21x10 16x15}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="SojournPathLoss"})', eval_time: 10m, exp_samples: [{labels: '{}', value: 1}]}
      - {expr: 'count(ALERTS{alertname="SojournPathLoss"})', eval_time: 20m, exp_samples: []}

  - name: a certificate is an alert from 30 days before it expires
    interval: 1m
    input_series:
      - {series: 'sojourn_collector_certificate_expiry_timestamp_seconds{collector="c1"}', values: 2592000x5}
      - {series: 'sojourn_collector_certificate_expiry_timestamp_seconds{collector="c2"}', values: 2600000x5}
    alert_rule_test:
      - eval_time: 5m
        alertname: SojournCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: warning, collector: c1}
            exp_annotations: {summary: A certificate of c1 expires within 30 days}

  - name: a series that begins with its burst fires, unless Prometheus has only just met an old collector
    interval: 1m
    input_series:
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="wan",instance="c1"}', values: _x10 400x10}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="wan",instance="c1"}', values: _x10 600+100x10}
      - {series: 'sojourn_path_unknown_packets_total{src_site="a",dst_site="b",segment="wan",instance="c1"}', values: _x10 0x10}
      - {series: 'sojourn_collector_uptime_seconds{instance="c1"}', values: 9000+60x20}
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="c",segment="wan",instance="c2"}', values: _x10 400x10}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="c",segment="wan",instance="c2"}', values: _x10 600+100x10}
      - {series: 'sojourn_path_unknown_packets_total{src_site="a",dst_site="c",segment="wan",instance="c2"}', values: _x10 0x10}
      - {series: 'sojourn_collector_uptime_seconds{instance="c2"}', values: _x10 9000+60x10}
    promql_expr_test:
      - expr: count by (dst_site, segment, carrier) (ALERTS{alertname="SojournPathLoss", alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{dst_site="b",segment="wan"}', value: 1}

  - name: a loss alert names its carrier, and ends once traffic has left it
    interval: 1m
    input_series:
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="wan",carrier="Blue"}', values: 0+50x10 500x60}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="wan",carrier="Blue"}', values: 0+950x10 9500x60}
      - {series: 'sojourn_path_unknown_packets_total{src_site="a",dst_site="b",segment="wan",carrier="Blue"}', values: 0x70}
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="wan",carrier="Red"}', values: 0x70}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="wan",carrier="Red"}', values: 0x10 0+1000x60}
      - {series: 'sojourn_path_unknown_packets_total{src_site="a",dst_site="b",segment="wan",carrier="Red"}', values: 0x70}
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="c",segment="wan",carrier="Blue"}', values: 0+50x10 500x60}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="c",segment="wan",carrier="Blue"}', values: 0+950x10 9500x60}
      - {series: 'sojourn_path_unknown_packets_total{src_site="a",dst_site="c",segment="wan",carrier="Blue"}', values: 0x70}
    promql_expr_test:
      - expr: count by (dst_site, segment, carrier) (ALERTS{alertname="SojournPathLoss", alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{dst_site="c",segment="wan",carrier="Blue"}', value: 1}
      - expr: count by (dst_site, segment, carrier) (ALERTS{alertname="SojournPathLoss", alertstate="firing"})
        eval_time: 45m
        exp_samples: []
    alert_rule_test:
      - eval_time: 20m
        alertname: SojournPathLoss
        exp_alerts:
          - exp_labels: {severity: critical, src_site: a, dst_site: c, segment: wan, carrier: Blue}
            exp_annotations: {summary: 'Loss from a to c in the wan segment, on Blue'}

  - name: a dead probe's silence does not end a loss alert
    interval: 1m
    input_series:
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="wan"}', values: 0+50x10 500x60}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="wan"}', values: 0+950x10 9500x60}
      - {series: 'sojourn_path_unknown_packets_total{src_site="a",dst_site="b",segment="wan"}', values: 0x70}
      - {series: 'sojourn_cluster_probe_reporting{probe="b1",site="b"}', values: 1x10 0x60}
    promql_expr_test:
      - expr: count by (dst_site, segment, carrier) (ALERTS{alertname="SojournPathLoss", alertstate="firing"})
        eval_time: 65m
        exp_samples:
          - {labels: '{dst_site="b",segment="wan"}', value: 1}

  - name: end_to_end fires only for loss that no other segment shows
    interval: 1m
    input_series:
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="wan",carrier="Blue"}', values: 0x10}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="wan",carrier="Blue"}', values: 0+1000x10}
      - {series: 'sojourn_path_unknown_packets_total{src_site="a",dst_site="b",segment="wan",carrier="Blue"}', values: 0x70}
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="end_to_end"}', values: 0+50x10}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="end_to_end"}', values: 0+1950x10}
      - {series: 'sojourn_path_unknown_packets_total{src_site="a",dst_site="b",segment="end_to_end"}', values: 0x70}
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="c",segment="wan",carrier="Blue"}', values: 0+50x10}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="c",segment="wan",carrier="Blue"}', values: 0+950x10}
      - {series: 'sojourn_path_unknown_packets_total{src_site="a",dst_site="c",segment="wan",carrier="Blue"}', values: 0x70}
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="c",segment="end_to_end"}', values: 0+50x10}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="c",segment="end_to_end"}', values: 0+950x10}
      - {series: 'sojourn_path_unknown_packets_total{src_site="a",dst_site="c",segment="end_to_end"}', values: 0x70}
    promql_expr_test:
      - expr: count by (dst_site, segment, carrier) (ALERTS{alertname="SojournPathLoss", alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{dst_site="b",segment="end_to_end"}', value: 1}
          - {labels: '{dst_site="c",segment="wan",carrier="Blue"}', value: 1}

  - name: samples are weighed by their rate, and an outage counts by its time
    interval: 1m
    input_series:
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="wan"}', values: 0+20x10}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="wan"}', values: 0+1170x10}
      - {series: 'sojourn_path_unknown_packets_total{src_site="a",dst_site="b",segment="wan"}', values: 0x70}
      - {series: 'sojourn_path_estimated_lost_packets_total{src_site="a",dst_site="b",segment="wan"}', values: 0+20x10}
      - {series: 'sojourn_path_estimated_delivered_packets_total{src_site="a",dst_site="b",segment="wan"}', values: 0+3980x10}
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="c",segment="wan"}', values: 0x7 7x3}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="c",segment="wan"}', values: 0+1000x10}
      - {series: 'sojourn_path_unknown_packets_total{src_site="a",dst_site="c",segment="wan"}', values: 0x70}
      - {series: 'sojourn_path_down_seconds_total{src_site="a",dst_site="c",segment="wan"}', values: 0x7 5x3}
      - {series: 'sojourn_path_up_seconds_total{src_site="a",dst_site="c",segment="wan"}', values: 0+55x11}
    promql_expr_test:
      - expr: count by (dst_site, segment, carrier) (ALERTS{alertname="SojournPathLoss", alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{dst_site="c",segment="wan"}', value: 1}

  - name: an outage in any segment is one alert, and a tunnel's is that of end_to_end
    interval: 1m
    input_series:
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="ingress"}', values: 0x7 7x3}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="ingress"}', values: 0+1000x10}
      - {series: 'sojourn_path_down_seconds_total{src_site="a",dst_site="b",segment="ingress"}', values: 0x7 5x3}
      - {series: 'sojourn_path_up_seconds_total{src_site="a",dst_site="b",segment="ingress"}', values: 0+55x11}
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="end_to_end"}', values: 0x7 7x3}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="end_to_end"}', values: 0+1000x10}
      - {series: 'sojourn_path_down_seconds_total{src_site="a",dst_site="b",segment="end_to_end"}', values: 0x7 15x3}
      - {series: 'sojourn_path_up_seconds_total{src_site="a",dst_site="b",segment="end_to_end"}', values: 0+165x11}
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="c",segment="egress"}', values: 0x7 7x3}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="c",segment="egress"}', values: 0+1000x10}
      - {series: 'sojourn_path_down_seconds_total{src_site="a",dst_site="c",segment="egress"}', values: 0x7 0x3}
      - {series: 'sojourn_path_up_seconds_total{src_site="a",dst_site="c",segment="egress"}', values: 0+55x11}
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="c",segment="end_to_end"}', values: 0x7 7x3}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="c",segment="end_to_end"}', values: 0+1000x10}
      - {series: 'sojourn_path_down_seconds_total{src_site="a",dst_site="c",segment="end_to_end"}', values: 0x7 5x3}
      - {series: 'sojourn_path_up_seconds_total{src_site="a",dst_site="c",segment="end_to_end"}', values: 0+55x11}
    promql_expr_test:
      - expr: count by (dst_site, segment) (ALERTS{alertname="SojournPathLoss", alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{dst_site="b",segment="ingress"}', value: 1}
          - {labels: '{dst_site="c",segment="end_to_end"}', value: 1}

  - name: an outage is one alert though nine edge probes count it, and a tunnel's longer one is another
    interval: 1m
    input_series:
      - {series: 'sojourn_cluster_probe_reporting{probe="a-e1",site="a"}', values: 1x10}
      - {series: 'sojourn_cluster_probe_reporting{probe="a-e2",site="a"}', values: 1x10}
      - {series: 'sojourn_cluster_probe_reporting{probe="a-e3",site="a"}', values: 1x10}
      - {series: 'sojourn_cluster_probe_reporting{probe="a-e4",site="a"}', values: 1x10}
      - {series: 'sojourn_cluster_probe_reporting{probe="a-e5",site="a"}', values: 1x10}
      - {series: 'sojourn_cluster_probe_reporting{probe="a-e6",site="a"}', values: 1x10}
      - {series: 'sojourn_cluster_probe_reporting{probe="a-e7",site="a"}', values: 1x10}
      - {series: 'sojourn_cluster_probe_reporting{probe="a-e8",site="a"}', values: 1x10}
      - {series: 'sojourn_cluster_probe_reporting{probe="a-e9",site="a"}', values: 1x10}
      - {series: 'sojourn_cluster_probe_reporting{probe="a-h1",site="a"}', values: 1x10}
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="wan"}', values: 0x7 7x3}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="wan"}', values: 0+1000x10}
      - {series: 'sojourn_path_down_seconds_total{src_site="a",dst_site="b",segment="wan"}', values: 0x7 5x3}
      - {series: 'sojourn_path_up_seconds_total{src_site="a",dst_site="b",segment="wan"}', values: 0+55x11}
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="end_to_end"}', values: 0x7 7x3}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="end_to_end"}', values: 0+1000x10}
      - {series: 'sojourn_path_down_seconds_total{src_site="a",dst_site="b",segment="end_to_end"}', values: 0x7 45x3}
      - {series: 'sojourn_path_up_seconds_total{src_site="a",dst_site="b",segment="end_to_end"}', values: 0+495x11}
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="c",segment="wan"}', values: 0x7 7x3}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="c",segment="wan"}', values: 0+1000x10}
      - {series: 'sojourn_path_down_seconds_total{src_site="a",dst_site="c",segment="wan"}', values: 0x7 5x3}
      - {series: 'sojourn_path_up_seconds_total{src_site="a",dst_site="c",segment="wan"}', values: 0+55x11}
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="c",segment="end_to_end"}', values: 0x7 7x3}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="c",segment="end_to_end"}', values: 0+1000x10}
      - {series: 'sojourn_path_down_seconds_total{src_site="a",dst_site="c",segment="end_to_end"}', values: 0x7 90x3}
      - {series: 'sojourn_path_up_seconds_total{src_site="a",dst_site="c",segment="end_to_end"}', values: 0+495x11}
    promql_expr_test:
      - expr: count by (dst_site, segment) (ALERTS{alertname="SojournPathLoss", alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{dst_site="b",segment="wan"}', value: 1}
          - {labels: '{dst_site="c",segment="wan"}', value: 1}
          - {labels: '{dst_site="c",segment="end_to_end"}', value: 1}

  - name: a thin watched flow that loses everything is one alert, and so is variation
    interval: 1m
    input_series:
      - {series: 'sojourn_watch_lost_packets_total{watch="tc",src_site="a",dst_site="b",segment="wan",carrier="Blue"}', values: 0+1x10}
      - {series: 'sojourn_watch_estimated_lost_packets_total{watch="tc",src_site="a",dst_site="b",segment="wan",carrier="Blue"}', values: 0+1x10}
      - {series: 'sojourn_watch_estimated_delivered_packets_total{watch="tc",src_site="a",dst_site="b",segment="wan",carrier="Blue"}', values: 0x10}
      - {series: 'sojourn_watch_lost_packets_total{watch="tc",src_site="a",dst_site="b",segment="end_to_end"}', values: 0+1x10}
      - {series: 'sojourn_watch_estimated_lost_packets_total{watch="tc",src_site="a",dst_site="b",segment="end_to_end"}', values: 0+1x10}
      - {series: 'sojourn_watch_estimated_delivered_packets_total{watch="tc",src_site="a",dst_site="b",segment="end_to_end"}', values: 0x10}
      - {series: 'sojourn_watch_varying_packets_total{src_site="a",dst_site="b",segment="wan",watch="voice"}', values: 0+5x10}
      - {series: 'sojourn_watch_timed_packets_total{src_site="a",dst_site="b",segment="wan",watch="voice"}', values: 0+100x10}
      - {series: 'sojourn_path_varying_packets_total{src_site="a",dst_site="b",segment="wan"}', values: 0+5x10}
      - {series: 'sojourn_path_timed_packets_total{src_site="a",dst_site="b",segment="wan"}', values: 0+100x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", alertname=~".*(Delay|Variation)"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="SojournWatchDelay"}', value: 1}
          - {labels: '{alertname="SojournPathVariation"}', value: 1}
    alert_rule_test:
      - eval_time: 10m
        alertname: SojournWatchLoss
        exp_alerts:
          - exp_labels: {severity: critical, watch: tc, src_site: a, dst_site: b, segment: wan, carrier: Blue}
            exp_annotations: {summary: tc loses packets from a to b on Blue}

  - name: a sampled watch's delay takes three samples, whatever they weigh
    interval: 1m
    input_series:
      # Each has 10 samples a minute, at 1 in 16.
      - {series: 'sojourn_watch_delivered_packets_total{watch="one-slow",segment="wan"}', values: 0+10x10}
      - {series: 'sojourn_watch_estimated_delivered_packets_total{watch="one-slow",segment="wan"}', values: 0+160x10}
      - {series: 'sojourn_watch_timed_packets_total{watch="one-slow",segment="wan"}', values: 0+160x10}
      - {series: 'sojourn_watch_slow_packets_total{watch="one-slow",segment="wan"}', values: 0x6 16x3}
      - {series: 'sojourn_watch_delivered_packets_total{watch="two-vary",segment="wan"}', values: 0+10x10}
      - {series: 'sojourn_watch_estimated_delivered_packets_total{watch="two-vary",segment="wan"}', values: 0+160x10}
      - {series: 'sojourn_watch_timed_packets_total{watch="two-vary",segment="wan"}', values: 0+160x10}
      - {series: 'sojourn_watch_varying_packets_total{watch="two-vary",segment="wan"}', values: 0x6 32x3}
      - {series: 'sojourn_watch_delivered_packets_total{watch="three-slow",segment="wan"}', values: 0+10x10}
      - {series: 'sojourn_watch_estimated_delivered_packets_total{watch="three-slow",segment="wan"}', values: 0+160x10}
      - {series: 'sojourn_watch_timed_packets_total{watch="three-slow",segment="wan"}', values: 0+160x10}
      - {series: 'sojourn_watch_slow_packets_total{watch="three-slow",segment="wan"}', values: 0x6 48x3}
      - {series: 'sojourn_watch_delivered_packets_total{watch="three-vary",segment="wan"}', values: 0+10x10}
      - {series: 'sojourn_watch_estimated_delivered_packets_total{watch="three-vary",segment="wan"}', values: 0+160x10}
      - {series: 'sojourn_watch_timed_packets_total{watch="three-vary",segment="wan"}', values: 0+160x10}
      - {series: 'sojourn_watch_varying_packets_total{watch="three-vary",segment="wan"}', values: 0x6 48x3}
    promql_expr_test:
      - expr: count by (watch) (ALERTS{alertname="SojournWatchDelay", alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - {labels: '{watch="three-slow"}', value: 1}
          - {labels: '{watch="three-vary"}', value: 1}

  - name: a watch's end_to_end, which names no carrier, is held to its carrier's threshold
    interval: 1m
    input_series:
      - {series: 'sojourn_watch_max_loss_ratio{watch="w",src_site="a",dst_site="b",segment="wan",carrier="Blue"}', values: 0.05x30}
      # 2% is lost for a quarter of an hour, and then 8%.
      - {series: 'sojourn_watch_lost_packets_total{watch="w",src_site="a",dst_site="b",segment="end_to_end"}', values: 0+20x15 380+80x15}
      - {series: 'sojourn_watch_estimated_lost_packets_total{watch="w",src_site="a",dst_site="b",segment="end_to_end"}', values: 0+20x15 380+80x15}
      - {series: 'sojourn_watch_estimated_delivered_packets_total{watch="w",src_site="a",dst_site="b",segment="end_to_end"}', values: 0+950x30}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="SojournWatchLoss"})', eval_time: 15m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="SojournWatchLoss"})', eval_time: 25m, exp_samples: [{labels: '{}', value: 1}]}

  - name: a loss alert stays when a blind tap turns its lost packets into unknown ones
    interval: 1m
    input_series:
      - series: sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="wan",instance="c1"}
        values: 0+40x10 400x19
      - series: sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="wan",instance="c1"}
        values: 0+960x30
      - series: sojourn_path_unknown_packets_total{src_site="a",dst_site="b",segment="wan",instance="c1"}
        values: 0x10 40+40x19
    alert_rule_test:
      - eval_time: 25m
        alertname: SojournPathLoss
        exp_alerts:
          - exp_labels: {severity: critical, src_site: a, dst_site: b, segment: wan}
            exp_annotations: {summary: "Loss from a to b in the wan segment"}

  - name: the tail of the time before a probe's death neither clears a loss alert nor raises one
    interval: 1m
    input_series:
      - series: sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="wan",carrier="Red",instance="c1"}
        values: 0+50x9 450x20
      - series: sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="wan",carrier="Red",instance="c1"}
        values: 0+950x10 9500x19
      - series: sojourn_path_unknown_packets_total{src_site="a",dst_site="b",segment="wan",carrier="Red",instance="c1"}
        values: 0x30
      - series: sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="wan",carrier="Blue",instance="c1"}
        values: 0x9 30x20
      - series: sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="wan",carrier="Blue",instance="c1"}
        values: 0+1000x10 10000x19
      - series: sojourn_path_unknown_packets_total{src_site="a",dst_site="b",segment="wan",carrier="Blue",instance="c1"}
        values: 0x30
      - series: sojourn_cluster_probe_reporting{probe="b-red",site="b",instance="c1"}
        values: 1x10 0x19
    alert_rule_test:
      - eval_time: 20m
        alertname: SojournPathLoss
        exp_alerts:
          - exp_labels: {severity: critical, src_site: a, dst_site: b, segment: wan, carrier: Red}
            exp_annotations: {summary: "Loss from a to b in the wan segment, on Red"}

  - name: a dead probe elsewhere holds up no alert, though a minute has only one scrape
    interval: 61s
    input_series:
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="wan"}', values: 0x5 50+50x9 500x15}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="wan"}', values: 0+950x30}
      - {series: 'sojourn_path_unknown_packets_total{src_site="a",dst_site="b",segment="wan"}', values: 0x30}
      - {series: 'sojourn_cluster_probe_reporting{probe="c1",site="c"}', values: 0x30}
      - {series: 'sojourn_cluster_finality_lag_seconds', values: 60+61x30}
    alert_rule_test:
      - eval_time: 10m
        alertname: SojournPathLoss
        exp_alerts:
          - exp_labels: {severity: critical, src_site: a, dst_site: b, segment: wan}
            exp_annotations: {summary: Loss from a to b in the wan segment}
      - {eval_time: 22m, alertname: SojournPathLoss, exp_alerts: []}

  - name: a path that falls silent keeps its alert, though its pool is busy
    interval: 1m
    input_series:
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="wan"}', values: 0+50x10 500x25}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="wan"}', values: 0+950x10 9500x25}
      - {series: 'sojourn_path_unknown_packets_total{src_site="a",dst_site="b",segment="wan"}', values: 0x35}
      # Its collector has restarted, and has it in the pool.
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="c",segment="wan"}', values: 0+50x10 stale}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="c",segment="wan"}', values: 0+950x10 stale}
      - {series: 'sojourn_path_unknown_packets_total{src_site="a",dst_site="c",segment="wan"}', values: 0x10 stale}
      - {series: 'sojourn_path_lost_packets_total{src_site="a",segment="wan"}', values: 0x35}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",segment="wan"}', values: 0+9000x35}
      - {series: 'sojourn_collector_shards_led{collector="c1"}', values: 21x35}
    promql_expr_test:
      - expr: count by (dst_site) (ALERTS{alertname="SojournPathLoss"})
        eval_time: 30m
        exp_samples: [{labels: '{dst_site="b"}', value: 1}]

  - name: blips of a tap that raise no alert do not silence that of unknown packets
    interval: 15s
    input_series:
      - series: sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="wan",instance="c1"}
        values: 0x90
      - series: sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="wan",instance="c1"}
        values: 0x90
      - series: sojourn_path_unknown_packets_total{src_site="a",dst_site="b",segment="wan",instance="c1"}
        values: 0+1000x90
      - series: sojourn_cluster_probe_reporting{probe="a-blue",site="a",instance="c1"}
        values: 1x90
      - series: sojourn_cluster_probe_capture_healthy{probe="a-blue",site="a",instance="c1"}
        values: 1x18 0 1x18 0 1x18 0 1x18 0 1x18 0
    alert_rule_test:
      - eval_time: 20m
        alertname: SojournPathUnknown
        exp_alerts:
          - exp_labels: {severity: warning, src_site: a, dst_site: b, segment: wan}
            exp_annotations: {summary: Many packets from a to b cannot be judged}

  - name: backlogs that grow at every probe do not excuse late results
    interval: 1m
    input_series:
      - series: sojourn_cluster_finality_lag_seconds{job="sojourn",instance="c1"}
        values: 0+60x20
      - series: sojourn_cluster_probe_backlog_seconds{probe="a",site="a",instance="c1"}
        values: 0+60x20
      - series: sojourn_cluster_probe_backlog_seconds{probe="b",site="b",instance="c1"}
        values: 0+60x20
    alert_rule_test:
      - eval_time: 10m
        alertname: SojournFinalityLate
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: Results are late and no probe explains it; sojourn status says why}

  - name: loss that only a dead collector had counted fires from the recount, and clears after it
    interval: 1m
    input_series:
      - series: sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="wan",instance="c2"}
        values: 0x20
      - series: sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="wan",instance="c2"}
        values: 0+1000x20
      - series: sojourn_path_unknown_packets_total{src_site="a",dst_site="b",segment="wan",instance="c2"}
        values: 0x20
      - series: sojourn_cluster_recounted_breach{kind="loss",src_site="a",dst_site="b",segment="wan",instance="c2"}
        values: _x6 1x3 stale
      - series: sojourn_cluster_recounted_breach{kind="delay",src_site="a",dst_site="b",segment="wan",instance="c3"}
        values: _x6 1x3 stale
      - series: sojourn_cluster_recounted_breach{kind="loss",watch="w",src_site="b",dst_site="a",segment="wan",instance="c3"}
        values: _x6 1x3 stale
    promql_expr_test:
      - expr: count by (alertname, src_site) (ALERTS{alertstate="firing", src_site!=""})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="SojournPathLoss",src_site="a"}', value: 1}
          - {labels: '{alertname="SojournPathDelay",src_site="a"}', value: 1}
          - {labels: '{alertname="SojournWatchLoss",src_site="b"}', value: 1}
      - expr: ALERTS{src_site!=""}
        eval_time: 13m
        exp_samples: []

  - name: three samples of a thin path are enough for delay and variation, and lone ones do not dilute them
    interval: 1m
    input_series:
      # To b 10 samples a minute, to c 100 of which 30 are not alone, and to d 10 with one slow in 5 minutes.
      - {series: 'sojourn_path_delivered_packets_total{dst_site="b",segment="wan"}', values: 0+10x10}
      - {series: 'sojourn_path_estimated_delivered_packets_total{dst_site="b",segment="wan"}', values: 0+160x10}
      - {series: 'sojourn_path_bounded_packets_total{dst_site="b",segment="wan"}', values: 0+160x10}
      - {series: 'sojourn_path_slow_packets_total{dst_site="b",segment="wan"}', values: 0+80x10}
      - {series: 'sojourn_path_delivered_packets_total{dst_site="c",segment="wan"}', values: 0+100x10}
      - {series: 'sojourn_path_estimated_delivered_packets_total{dst_site="c",segment="wan"}', values: 0+1600x10}
      - {series: 'sojourn_path_timed_packets_total{dst_site="c",segment="wan"}', values: 0+1600x10}
      - {series: 'sojourn_path_compared_packets_total{dst_site="c",segment="wan"}', values: 0+480x10}
      - {series: 'sojourn_path_varying_packets_total{dst_site="c",segment="wan"}', values: 0+12x10}
      - {series: 'sojourn_path_delivered_packets_total{dst_site="d",segment="wan"}', values: 0+10x10}
      - {series: 'sojourn_path_estimated_delivered_packets_total{dst_site="d",segment="wan"}', values: 0+160x10}
      - {series: 'sojourn_path_bounded_packets_total{dst_site="d",segment="wan"}', values: 0+160x10}
      - {series: 'sojourn_path_slow_packets_total{dst_site="d",segment="wan"}', values: 0x6 16x3}
    promql_expr_test:
      - expr: count by (alertname, dst_site) (ALERTS{alertstate="firing", dst_site!=""})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="SojournPathDelay",dst_site="b"}', value: 1}
          - {labels: '{alertname="SojournPathVariation",dst_site="c"}', value: 1}

  - name: a suspected outage lasts while a sender that has backed off still tries in vain
    interval: 1m
    input_series:
      - {series: 'sojourn_path_up_seconds_total{dst_site="b",segment="wan"}', values: 0+60x9 540x12 600+60x17}
      - {series: 'sojourn_path_down_seconds_total{dst_site="b",segment="wan"}', values: 0x9 5 6 6 7 7 8 8 9 9 10 10 11x20}
      - {series: 'sojourn_path_lost_packets_total{dst_site="b",segment="wan"}', values: 0x40}
      - {series: 'sojourn_path_delivered_packets_total{dst_site="b",segment="wan"}', values: 0+5x9 45x12 50+5x17}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="SojournPathOutageSuspected",alertstate="firing"})', eval_time: 22m, exp_samples: [{labels: '{}', value: 1}]}
      - {expr: 'count(ALERTS{alertname="SojournPathOutageSuspected"})', eval_time: 24m, exp_samples: []}

  - name: nor does the tail of the time before a probe was retired raise or clear a loss alert
    interval: 1m
    input_series:
      - {series: 'sojourn_path_lost_packets_total{dst_site="b",segment="wan"}', values: 0+50x8 400x21}
      - {series: 'sojourn_path_delivered_packets_total{dst_site="b",segment="wan"}', values: 0+950x10 9500x19}
      - {series: 'sojourn_path_unknown_packets_total{dst_site="b",segment="wan"}', values: 0x30}
      - {series: 'sojourn_path_lost_packets_total{dst_site="c",segment="wan"}', values: 0x9 30x20}
      - {series: 'sojourn_path_delivered_packets_total{dst_site="c",segment="wan"}', values: 0+1000x10 10000x19}
      - {series: 'sojourn_path_unknown_packets_total{dst_site="c",segment="wan"}', values: 0x30}
      - {series: 'sojourn_cluster_probe_reporting{probe="a1",site="a"}', values: 1x10 0 stale}
    promql_expr_test:
      - expr: count by (dst_site) (ALERTS{alertname="SojournPathLoss",alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{dst_site="b"}', value: 1}]

  - name: a collector that is cut off, and knows of no lag, does not hide late results
    interval: 1m
    input_series:
      - {series: 'sojourn_cluster_finality_lag_seconds{instance="c1"}', values: 0+60x10}
      - {series: 'sojourn_collector_reaches_etcd{instance="c1"}', values: 1x10}
      - {series: 'sojourn_cluster_finality_lag_seconds{instance="c4"}', values: 0x10}
      - {series: 'sojourn_collector_reaches_etcd{instance="c4"}', values: 0x10}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="SojournFinalityLate",alertstate="firing"})', eval_time: 10m, exp_samples: [{labels: '{}', value: 1}]}

  - name: a dead etcd member is named, and a collector that is cut off accuses no other
    interval: 1m
    input_series:
      - {series: 'sojourn_collector_reaches_etcd{instance="c1"}', values: 1x10}
      - {series: 'sojourn_cluster_etcd_member_up{instance="c1",member="e1"}', values: 1x10}
      - {series: 'sojourn_cluster_etcd_member_up{instance="c1",member="e3"}', values: 0x5 1x4}
      - {series: 'sojourn_collector_reaches_etcd{instance="c2"}', values: 0x10}
      - {series: 'sojourn_cluster_etcd_member_up{instance="c2",member="e1"}', values: 0x10}
      - {series: 'sojourn_cluster_etcd_member_up{instance="c2",member="e3"}', values: 0x10}
    alert_rule_test:
      - eval_time: 2m
        alertname: SojournEtcdMemberDown
        exp_alerts:
          - exp_labels: {severity: critical, member: e3}
            exp_annotations: {summary: etcd member e3 is out of service; sojourn status says why}
      - {eval_time: 7m, alertname: SojournEtcdMemberDown, exp_alerts: []}

  - name: shards that stay short of a copy are an alert, whatever a collector that holds none says
    interval: 1m
    input_series:
      - {series: 'sojourn_collector_shards_held{instance="c1"}', values: 48x10}
      - {series: 'sojourn_cluster_shards_short_of_copies{instance="c1"}', values: 12x10}
      - {series: 'sojourn_collector_shards_held{instance="c4"}', values: 0x10}
      - {series: 'sojourn_cluster_shards_short_of_copies{instance="c4"}', values: 0x10}
    alert_rule_test:
      - {eval_time: 4m, alertname: SojournShardsShortOfCopies, exp_alerts: []}
      - eval_time: 6m
        alertname: SojournShardsShortOfCopies
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: 12 shards have no failure to spare, so restart no collector; sojourn status says why

  - name: an overload names its collector and its cause, and no probe's link
    interval: 1m
    input_series:
      - {series: 'sojourn_collector_overloaded{collector="c1",in="memory"}', values: 1x20 0x5}
      - {series: 'sojourn_collector_overloaded{collector="c1",in="saving"}', values: 0x25}
      - {series: 'sojourn_collector_shards_without_memory{collector="c1"}', values: 9x20 0x5}
      - {series: sojourn_cluster_overload_halvings, values: 1x20 0x5}
      - {series: 'sojourn_cluster_probe_sampling_halvings{probe="a1",site="a"}', values: 1x20 0x5}
    alert_rule_test:
      - eval_time: 3m
        alertname: SojournCollectorOverloaded
        exp_alerts:
          - exp_labels: {severity: warning, collector: c1, in: memory}
            exp_annotations: {summary: "c1 is overloaded in memory, so probes sample less"}
      - eval_time: 18m
        alertname: SojournCollectorMemoryShort
        exp_alerts:
          - exp_labels: {severity: warning, collector: c1}
            exp_annotations: {summary: "c1 is at its memory budget, so some rows come later"}
      - {eval_time: 18m, alertname: SojournProbeOverBudget, exp_alerts: []}
      - {eval_time: 23m, alertname: SojournCollectorOverloaded, exp_alerts: []}

  - name: loss on a leg is its carrier's, and raises no alert for the whole wan
    interval: 1m
    input_series:
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="wan"}', values: 0+50x10}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="wan"}', values: 0+950x10}
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="leg",carrier="Red"}', values: 0x10}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="leg",carrier="Red"}', values: 0+1000x10}
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="leg",carrier="Blue"}', values: 0+50x10}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="leg",carrier="Blue"}', values: 0+950x10}
    alert_rule_test:
      - eval_time: 8m
        alertname: SojournPathLoss
        exp_alerts:
          - exp_labels: {severity: critical, src_site: a, dst_site: b, segment: leg, carrier: Blue}
            exp_annotations: {summary: "Loss from a to b in the leg segment, on Blue"}

  - name: each of two legs on one carrier is held to its threshold
    interval: 1m
    input_series:
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="leg",carrier="Blue"}', values: 0x10}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="leg",carrier="Blue"}', values: 0+1000x10}
      - {series: 'sojourn_path_max_loss_ratio{src_site="a",dst_site="b",segment="leg",carrier="Blue"}', values: 0.005x10}
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="leg",carrier="Blue",hub="h"}', values: 0+8x10}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="leg",carrier="Blue",hub="h"}', values: 0+992x10}
      - {series: 'sojourn_path_max_loss_ratio{src_site="a",dst_site="b",segment="leg",carrier="Blue",hub="h"}', values: 0.005x10}
    alert_rule_test:
      - eval_time: 8m
        alertname: SojournPathLoss
        exp_alerts:
          - exp_labels: {severity: critical, src_site: a, dst_site: b, segment: leg, carrier: Blue, hub: h}
            exp_annotations: {summary: "Loss from a to b in the leg segment from h, on Blue"}

  - name: a wan answers only for loss that its legs do not show, by their threshold
    interval: 1m
    input_series:
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="wan"}', values: 0+80x20}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="wan"}', values: 0+920x20}
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="leg",carrier="Red"}', values: 0+40x10 400x9}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="leg",carrier="Red"}', values: 0+960x10 9600x9}
      - {series: 'sojourn_path_max_loss_ratio{src_site="a",dst_site="b",segment="leg",carrier="Red"}', values: 0.05x20}
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="leg",carrier="Blue",hub="h"}', values: 0+40x10 400x9}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="leg",carrier="Blue",hub="h"}', values: 0+920x10 9200x9}
      - {series: 'sojourn_path_max_loss_ratio{src_site="a",dst_site="b",segment="leg",carrier="Blue",hub="h"}', values: 0.05x20}
    alert_rule_test:
      - {eval_time: 8m, alertname: SojournPathLoss, exp_alerts: []}
      - eval_time: 19m
        alertname: SojournPathLoss
        exp_alerts:
          - exp_labels: {severity: critical, src_site: a, dst_site: b, segment: wan}
            exp_annotations: {summary: "Loss from a to b in the wan segment"}

  - name: a hub's blind tap does not clear its leg's alert
    interval: 1m
    input_series:
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="leg",carrier="Red"}', values: 0x50}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="leg",carrier="Red"}', values: 0+1000x50}
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="leg",carrier="Blue",hub="h"}', values: 0+50x10 500x39}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="leg",carrier="Blue",hub="h"}', values: 0+950x10 9500x39}
      - {series: 'sojourn_cluster_probe_capture_healthy{probe="h1",site="h"}', values: 1x10 0x39}
    alert_rule_test:
      - eval_time: 48m
        alertname: SojournPathLoss
        exp_alerts:
          - exp_labels: {severity: critical, src_site: a, dst_site: b, segment: leg, carrier: Blue, hub: h}
            exp_annotations: {summary: "Loss from a to b in the leg segment from h, on Blue"}

  - name: not even if the last packets that it saw were all delivered
    interval: 1m
    input_series:
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="leg",carrier="Blue",hub="h"}', values: 0+50x10 500x19}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="leg",carrier="Blue",hub="h"}', values: 0+950x10 9530x19}
      - {series: 'sojourn_path_unknown_packets_total{src_site="a",dst_site="b",segment="leg",carrier="Blue",hub="h"}', values: 0x30}
      - {series: 'sojourn_cluster_probe_capture_healthy{probe="h1",site="h"}', values: 1x10 0x19}
    alert_rule_test:
      - eval_time: 20m
        alertname: SojournPathLoss
        exp_alerts:
          - exp_labels: {severity: critical, src_site: a, dst_site: b, segment: leg, carrier: Blue, hub: h}
            exp_annotations: {summary: "Loss from a to b in the leg segment from h, on Blue"}

  - name: nor does a blind tap at the source whose last packets were all delivered
    interval: 1m
    input_series:
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="wan",carrier="Blue"}', values: 0+50x10 500x19}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="wan",carrier="Blue"}', values: 0+950x10 9530x19}
      - {series: 'sojourn_path_unknown_packets_total{src_site="a",dst_site="b",segment="wan",carrier="Blue"}', values: 0x30}
      - {series: 'sojourn_cluster_probe_capture_healthy{probe="a1",site="a"}', values: 1x10 0x19}
    alert_rule_test:
      - eval_time: 20m
        alertname: SojournPathLoss
        exp_alerts:
          - exp_labels: {severity: critical, src_site: a, dst_site: b, segment: wan, carrier: Blue}
            exp_annotations: {summary: "Loss from a to b in the wan segment, on Blue"}

  - name: nor does a retired probe clear its carrier's
    interval: 1m
    input_series:
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="wan",carrier="Red"}', values: 0x30}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="wan",carrier="Red"}', values: 0+1000x30}
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="wan",carrier="Blue"}', values: 0+50x10 500x19}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="wan",carrier="Blue"}', values: 0+950x10 9500x19}
      - {series: 'sojourn_cluster_probe_retired{probe="a2",site="a"}', values: _x11 1x10}
    alert_rule_test:
      - eval_time: 20m
        alertname: SojournPathLoss
        exp_alerts:
          - exp_labels: {severity: critical, src_site: a, dst_site: b, segment: wan, carrier: Blue}
            exp_annotations: {summary: "Loss from a to b in the wan segment, on Blue"}
      - {eval_time: 29m, alertname: SojournPathLoss, exp_alerts: []}

  - name: the losses that a path had in its pool count towards its alert
    interval: 1m
    input_series:
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="wan",carrier="Blue"}', values: _x3 7x5}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="wan",carrier="Blue"}', values: _x3 100x5}
      - {series: 'sojourn_path_recently_pooled{src_site="a",dst_site="b",segment="wan",carrier="Blue",counter="lost_packets"}', values: _x3 8x3}
    alert_rule_test:
      - eval_time: 5m
        alertname: SojournPathLoss
        exp_alerts:
          - exp_labels: {severity: critical, src_site: a, dst_site: b, segment: wan, carrier: Blue}
            exp_annotations: {summary: "Loss from a to b in the wan segment, on Blue"}

  - name: and so do its deliveries
    interval: 1m
    input_series:
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="wan",carrier="Blue"}', values: _x3 80x5}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="wan",carrier="Blue"}', values: _x3 320x5}
      - {series: 'sojourn_path_recently_pooled{src_site="a",dst_site="b",segment="wan",carrier="Blue",counter="delivered_packets"}', values: _x3 20000x3}
    alert_rule_test:
      - {eval_time: 5m, alertname: SojournPathLoss, exp_alerts: []}

  - name: a path that has left its pool just after a takeover alerts only if its rows do
    interval: 1m
    input_series:
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="wan",carrier="Blue"}', values: _x3 80x5}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="wan",carrier="Blue"}', values: _x3 1000x5}
      - {series: 'sojourn_path_slow_packets_total{src_site="a",dst_site="b",segment="wan",carrier="Blue"}', values: _x3 80x5}
      - {series: 'sojourn_path_bounded_packets_total{src_site="a",dst_site="b",segment="wan",carrier="Blue"}', values: _x3 1000x5}
      - {series: 'sojourn_path_awaits_recount{src_site="a",dst_site="b",segment="wan",carrier="Blue"}', values: _x3 1x5}
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="c",segment="wan",carrier="Blue"}', values: _x3 80x5}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="c",segment="wan",carrier="Blue"}', values: _x3 1000x5}
      - {series: 'sojourn_path_slow_packets_total{src_site="a",dst_site="c",segment="wan",carrier="Blue"}', values: _x3 80x5}
      - {series: 'sojourn_path_bounded_packets_total{src_site="a",dst_site="c",segment="wan",carrier="Blue"}', values: _x3 1000x5}
      - {series: 'sojourn_path_awaits_recount{src_site="a",dst_site="c",segment="wan",carrier="Blue"}', values: _x3 1x5}
      - {series: 'sojourn_cluster_recounted_breach{kind="loss",src_site="a",dst_site="c",segment="wan",carrier="Blue"}', values: _x3 1x5}
    alert_rule_test:
      - {eval_time: 5m, alertname: SojournPathDelay, exp_alerts: []}
      - eval_time: 5m
        alertname: SojournPathLoss
        exp_alerts:
          - exp_labels: {severity: critical, src_site: a, dst_site: c, segment: wan, carrier: Blue}
            exp_annotations: {summary: "Loss from a to c in the wan segment, on Blue"}

  - name: a blip within the thresholds raises nothing when a dead probe then stops the counters
    interval: 1m
    input_series:
      - {series: 'sojourn_cluster_probe_reporting{probe="b1",site="b"}', values: 1x10 0x9}
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="wan"}', values: 0x20}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="wan"}', values: 0+1000x10 10000x9}
      - {series: 'sojourn_path_bounded_packets_total{src_site="a",dst_site="b",segment="wan"}', values: 0+1000x10 10000x9}
      - {series: 'sojourn_path_timed_packets_total{src_site="a",dst_site="b",segment="wan"}', values: 0+1000x10 10000x9}
      - {series: 'sojourn_path_slow_packets_total{src_site="a",dst_site="b",segment="wan"}', values: 0x9 40x10}
      - {series: 'sojourn_path_varying_packets_total{src_site="a",dst_site="b",segment="wan"}', values: 0x9 40x10}
      - {series: 'sojourn_watch_lost_packets_total{src_site="a",dst_site="b",segment="wan",watch="w"}', values: 0x9 40x10}
      - {series: 'sojourn_watch_estimated_lost_packets_total{src_site="a",dst_site="b",segment="wan",watch="w"}', values: 0x9 40x10}
      - {series: 'sojourn_watch_slow_packets_total{src_site="a",dst_site="b",segment="wan",watch="w"}', values: 0x9 40x10}
      - {series: 'sojourn_watch_delivered_packets_total{src_site="a",dst_site="b",segment="wan",watch="w"}', values: 0+1000x10 10000x9}
      - {series: 'sojourn_watch_estimated_delivered_packets_total{src_site="a",dst_site="b",segment="wan",watch="w"}', values: 0+1000x10 10000x9}
      - {series: 'sojourn_watch_timed_packets_total{src_site="a",dst_site="b",segment="wan",watch="w"}', values: 0+1000x10 10000x9}
    alert_rule_test:
      - {eval_time: 14m, alertname: SojournPathDelay, exp_alerts: []}
      - {eval_time: 14m, alertname: SojournPathVariation, exp_alerts: []}
      - {eval_time: 14m, alertname: SojournWatchLoss, exp_alerts: []}
      - {eval_time: 14m, alertname: SojournWatchDelay, exp_alerts: []}

  - name: a dead probe explains only the lateness of its own paths
    interval: 1m
    input_series:
      - {series: 'sojourn_cluster_probe_reporting{probe="b1",site="b"}', values: 0x20}
      - {series: 'sojourn_cluster_finality_lag_seconds{instance="c1"}', values: 0+60x20}
      - {series: 'sojourn_cluster_unexplained_lag_seconds{instance="c1"}', values: 0x10 60+60x9}
    alert_rule_test:
      - {eval_time: 10m, alertname: SojournFinalityLate, exp_alerts: []}
      - eval_time: 19m
        alertname: SojournFinalityLate
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Results are late and no probe explains it; sojourn status says why"}

  - name: one collector that runs and is not ready is named
    interval: 1m
    input_series:
      - {series: 'sojourn_collector_ready{collector="c1"}', values: 0x20}
      - {series: 'sojourn_collector_ready{collector="c2"}', values: 1x20}
    alert_rule_test:
      - eval_time: 16m
        alertname: SojournCollectorNotReady
        exp_alerts:
          - exp_labels: {severity: warning, collector: c1}
            exp_annotations: {summary: "Collector c1 runs, but is not ready; sojourn status says why"}

  - name: a watch's end_to_end allows what a carrier with no threshold may lose
    interval: 1m
    input_series:
      - {series: 'sojourn_watch_max_loss_ratio{watch="w",src_site="a",dst_site="b",segment="wan",carrier="Blue"}', values: 0.001x10}
      - {series: 'sojourn_watch_lost_packets_total{watch="w",src_site="a",dst_site="b",segment="wan",carrier="Red"}', values: 0+5x10}
      - {series: 'sojourn_watch_estimated_lost_packets_total{watch="w",src_site="a",dst_site="b",segment="wan",carrier="Red"}', values: 0+5x10}
      - {series: 'sojourn_watch_estimated_delivered_packets_total{watch="w",src_site="a",dst_site="b",segment="wan",carrier="Red"}', values: 0+995x10}
      - {series: 'sojourn_watch_lost_packets_total{watch="w",src_site="a",dst_site="b",segment="end_to_end"}', values: 0+5x10}
      - {series: 'sojourn_watch_estimated_lost_packets_total{watch="w",src_site="a",dst_site="b",segment="end_to_end"}', values: 0+5x10}
      - {series: 'sojourn_watch_estimated_delivered_packets_total{watch="w",src_site="a",dst_site="b",segment="end_to_end"}', values: 0+995x10}
    alert_rule_test:
      - {eval_time: 8m, alertname: SojournWatchLoss, exp_alerts: []}

  - name: beside a dead probe, a scrape that fails does not pass for counters that move
    interval: 1m
    input_series:
      - {series: 'sojourn_cluster_probe_reporting{probe="b1",site="b"}', values: 1x10 0x9}
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="wan"}', values: 0x9 40 40 stale 40x7}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="wan"}', values: 0+1000x10 10000 stale 10000x7}
      - {series: 'sojourn_watch_lost_packets_total{src_site="a",dst_site="b",segment="wan",watch="w"}', values: 0x9 40 40 stale 40x7}
      - {series: 'sojourn_watch_estimated_lost_packets_total{src_site="a",dst_site="b",segment="wan",watch="w"}', values: 0x9 40 40 stale 40x7}
      - {series: 'sojourn_watch_delivered_packets_total{src_site="a",dst_site="b",segment="wan",watch="w"}', values: 0+1000x10 10000 stale 10000x7}
      - {series: 'sojourn_watch_estimated_delivered_packets_total{src_site="a",dst_site="b",segment="wan",watch="w"}', values: 0+1000x10 10000 stale 10000x7}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname=~"Sojourn(Path|Watch)Loss"}[20m])', eval_time: 19m, exp_samples: []}

  - name: five minutes after a scrape that failed, an old series is not new, and a new one is not old
    interval: 1m
    input_series:
      - {series: 'sojourn_collector_uptime_seconds{instance="c1"}', values: 10+60x2 stale _ 310+60x9}
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="wan",instance="c1"}', values: 0 400 400 stale _ 400x9}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="wan",instance="c1"}', values: 0+100x2 stale _ 500+100x9}
      - {series: 'sojourn_collector_uptime_seconds{instance="c2"}', values: 9000+60x2 stale _ 9300+60x9}
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="c",segment="wan",instance="c2"}', values: _x6 400x8}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="c",segment="wan",instance="c2"}', values: _x6 100+100x8}
      # This one has restarted, so its series is new again.
      - {series: 'sojourn_collector_uptime_seconds{instance="c3"}', values: 9000+60x2 stale _ 70+60x9}
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="d",segment="wan",instance="c3"}', values: 0x2 stale _ _ 400x8}
    promql_expr_test:
      - expr: sum by (dst_site) (path:sojourn_lost_packets:increase5m)
        eval_time: 9m
        exp_samples:
          - {labels: '{dst_site="b"}', value: 0}
          - {labels: '{dst_site="c"}', value: 400}
          - {labels: '{dst_site="d"}', value: 400}

  - name: a leg's loss alert ends once packets arrive by another hub, but not while they die before its own
    interval: 1m
    input_series:
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="b",segment="leg",carrier="Red",hub="h"}', values: 0+50x10 500x10}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="leg",carrier="Red",hub="h"}', values: 0+950x10 9500x10}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="b",segment="wan"}', values: 0+950x21}
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="c",segment="leg",carrier="Red",hub="h"}', values: 0+50x10 500x10}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="c",segment="leg",carrier="Red",hub="h"}', values: 0+950x10 9500x10}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="c",segment="wan"}', values: 0+950x10 9500x10}
      - {series: 'sojourn_path_lost_packets_total{src_site="a",dst_site="c",segment="leg",carrier="Red"}', values: 0x10 1000+1000x10}
      - {series: 'sojourn_path_delivered_packets_total{src_site="a",dst_site="c",segment="leg",carrier="Red"}', values: 0+1000x10 10000x10}
    promql_expr_test:
      - expr: count by (dst_site) (ALERTS{alertname="SojournPathLoss", hub="h"})
        eval_time: 20m
        exp_samples: [{labels: '{dst_site="c"}', value: 1}]

  - name: a probe's backlog explains only the lateness of its own paths
    interval: 1m
    input_series:
      - {series: 'sojourn_cluster_probe_backlog_seconds{probe="b1",site="b"}', values: 3000-60x20}
      - {series: 'sojourn_cluster_finality_lag_seconds{instance="c1"}', values: 3000x20}
      - {series: 'sojourn_cluster_unexplained_lag_seconds{instance="c1"}', values: 3000x20}
      - {series: 'sojourn_cluster_lag_apart_from_backlogs_seconds{instance="c1"}', values: 0x10 60+60x9}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="SojournFinalityLate",alertstate="firing"})', eval_time: 10m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="SojournFinalityLate",alertstate="firing"})', eval_time: 19m, exp_samples: [{labels: '{}', value: 1}]}

  - name: a small disk is an alert before it is down to its reserve
    interval: 1m
    input_series:
      - {series: 'sojourn_collector_free_bytes{collector="c1"}', values: 5000000000x10}
      - {series: 'sojourn_collector_input_bytes{collector="c1"}', values: 12000000000x10}
      - {series: 'sojourn_collector_result_bytes{collector="c1"}', values: 3000000000x10}
      - {series: 'sojourn_collector_free_bytes{collector="c2"}', values: 5000000000x10}
      - {series: 'sojourn_collector_input_bytes{collector="c2"}', values: 100000000x10}
      - {series: 'sojourn_collector_result_bytes{collector="c2"}', values: 14900000000x10}
    promql_expr_test:
      - expr: count by (collector) (ALERTS{alertname="SojournCollectorDiskLow"})
        eval_time: 10m
        exp_samples: [{labels: '{collector="c1"}', value: 1}]

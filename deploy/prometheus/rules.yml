# Alerts for Sojourn (docs/monitoring.md). Test a change with: promtool test rules rules_test.yml
groups:
  - name: sojourn-paths
    rules:
      # increase() counts from a series' first sample, and a path's series often begins with the very burst that matters.
      # So a series that is under 5 minutes old counts whole, unless it is only Prometheus that has just met it.
      # A path that has just left its pool also brings along what it had there.
      - record: instance:sojourn_newly_scraped:bool
        expr: sojourn_collector_uptime_seconds > 600 unless last_over_time(sojourn_collector_uptime_seconds[5m] offset 5m)
      # The scrape of 5 minutes ago failed, but an earlier one of the same process says which series it had.
      - record: instance:sojourn_missed_a_scrape:bool
        expr: >
          sojourn_collector_uptime_seconds - last_over_time(sojourn_collector_uptime_seconds[5m] offset 5m) > 240
          unless sojourn_collector_uptime_seconds offset 5m
      - record: path:sojourn_lost_packets:increase5m
        expr: >
          sum by (src_site, dst_site, segment, carrier, hub) (
            (sojourn_path_lost_packets_total unless sojourn_path_lost_packets_total offset 5m
              unless (last_over_time(sojourn_path_lost_packets_total[5m] offset 5m)
                and on (instance) instance:sojourn_missed_a_scrape:bool)
              unless on (instance) instance:sojourn_newly_scraped:bool)
            or increase(sojourn_path_lost_packets_total[5m])
            or sojourn_path_recently_pooled{counter="lost_packets"})
      - record: path:sojourn_delivered_packets:increase5m
        expr: >
          sum by (src_site, dst_site, segment, carrier, hub) (
            (sojourn_path_delivered_packets_total unless sojourn_path_delivered_packets_total offset 5m
              unless (last_over_time(sojourn_path_delivered_packets_total[5m] offset 5m)
                and on (instance) instance:sojourn_missed_a_scrape:bool)
              unless on (instance) instance:sojourn_newly_scraped:bool)
            or increase(sojourn_path_delivered_packets_total[5m])
            or sojourn_path_recently_pooled{counter="delivered_packets"})
      - record: path:sojourn_unknown_packets:increase5m
        expr: >
          sum by (src_site, dst_site, segment, carrier, hub) (
            (sojourn_path_unknown_packets_total unless sojourn_path_unknown_packets_total offset 5m
              unless (last_over_time(sojourn_path_unknown_packets_total[5m] offset 5m)
                and on (instance) instance:sojourn_missed_a_scrape:bool)
              unless on (instance) instance:sojourn_newly_scraped:bool)
            or increase(sojourn_path_unknown_packets_total[5m])
            or sojourn_path_recently_pooled{counter="unknown_packets"})
      - record: path:sojourn_estimated_lost_packets:increase5m
        expr: >
          sum by (src_site, dst_site, segment, carrier, hub) (
            (sojourn_path_estimated_lost_packets_total unless sojourn_path_estimated_lost_packets_total offset 5m
              unless (last_over_time(sojourn_path_estimated_lost_packets_total[5m] offset 5m)
                and on (instance) instance:sojourn_missed_a_scrape:bool)
              unless on (instance) instance:sojourn_newly_scraped:bool)
            or increase(sojourn_path_estimated_lost_packets_total[5m])
            or sojourn_path_recently_pooled{counter="estimated_lost_packets"})
      - record: path:sojourn_estimated_delivered_packets:increase5m
        expr: >
          sum by (src_site, dst_site, segment, carrier, hub) (
            (sojourn_path_estimated_delivered_packets_total unless sojourn_path_estimated_delivered_packets_total offset 5m
              unless (last_over_time(sojourn_path_estimated_delivered_packets_total[5m] offset 5m)
                and on (instance) instance:sojourn_missed_a_scrape:bool)
              unless on (instance) instance:sojourn_newly_scraped:bool)
            or increase(sojourn_path_estimated_delivered_packets_total[5m])
            or sojourn_path_recently_pooled{counter="estimated_delivered_packets"})
      - record: path:sojourn_slow_packets:increase5m
        expr: >
          sum by (src_site, dst_site, segment, carrier, hub) (
            (sojourn_path_slow_packets_total unless sojourn_path_slow_packets_total offset 5m
              unless (last_over_time(sojourn_path_slow_packets_total[5m] offset 5m)
                and on (instance) instance:sojourn_missed_a_scrape:bool)
              unless on (instance) instance:sojourn_newly_scraped:bool)
            or increase(sojourn_path_slow_packets_total[5m])
            or sojourn_path_recently_pooled{counter="slow_packets"})
      - record: path:sojourn_bounded_packets:increase5m
        expr: >
          sum by (src_site, dst_site, segment, carrier, hub) (
            (sojourn_path_bounded_packets_total unless sojourn_path_bounded_packets_total offset 5m
              unless (last_over_time(sojourn_path_bounded_packets_total[5m] offset 5m)
                and on (instance) instance:sojourn_missed_a_scrape:bool)
              unless on (instance) instance:sojourn_newly_scraped:bool)
            or increase(sojourn_path_bounded_packets_total[5m])
            or sojourn_path_recently_pooled{counter="bounded_packets"})
      - record: path:sojourn_down_seconds:increase5m
        expr: >
          sum by (src_site, dst_site, segment, carrier, hub) (
            (sojourn_path_down_seconds_total unless sojourn_path_down_seconds_total offset 5m
              unless (last_over_time(sojourn_path_down_seconds_total[5m] offset 5m)
                and on (instance) instance:sojourn_missed_a_scrape:bool)
              unless on (instance) instance:sojourn_newly_scraped:bool)
            or increase(sojourn_path_down_seconds_total[5m])
            or sojourn_path_recently_pooled{counter="down_seconds"})
      - record: path:sojourn_up_seconds:increase5m
        expr: >
          sum by (src_site, dst_site, segment, carrier, hub) (
            (sojourn_path_up_seconds_total unless sojourn_path_up_seconds_total offset 5m
              unless (last_over_time(sojourn_path_up_seconds_total[5m] offset 5m)
                and on (instance) instance:sojourn_missed_a_scrape:bool)
              unless on (instance) instance:sojourn_newly_scraped:bool)
            or increase(sojourn_path_up_seconds_total[5m])
            or sojourn_path_recently_pooled{counter="up_seconds"})
      - record: path:sojourn_varying_packets:increase5m
        expr: >
          sum by (src_site, dst_site, segment, carrier, hub) (
            (sojourn_path_varying_packets_total unless sojourn_path_varying_packets_total offset 5m
              unless (last_over_time(sojourn_path_varying_packets_total[5m] offset 5m)
                and on (instance) instance:sojourn_missed_a_scrape:bool)
              unless on (instance) instance:sojourn_newly_scraped:bool)
            or increase(sojourn_path_varying_packets_total[5m])
            or sojourn_path_recently_pooled{counter="varying_packets"})
      - record: path:sojourn_timed_packets:increase5m
        expr: >
          sum by (src_site, dst_site, segment, carrier, hub) (
            (sojourn_path_timed_packets_total unless sojourn_path_timed_packets_total offset 5m
              unless (last_over_time(sojourn_path_timed_packets_total[5m] offset 5m)
                and on (instance) instance:sojourn_missed_a_scrape:bool)
              unless on (instance) instance:sojourn_newly_scraped:bool)
            or increase(sojourn_path_timed_packets_total[5m])
            or sojourn_path_recently_pooled{counter="timed_packets"})
      - record: path:sojourn_compared_packets:increase5m
        expr: >
          sum by (src_site, dst_site, segment, carrier, hub) (
            (sojourn_path_compared_packets_total unless sojourn_path_compared_packets_total offset 5m
              unless (last_over_time(sojourn_path_compared_packets_total[5m] offset 5m)
                and on (instance) instance:sojourn_missed_a_scrape:bool)
              unless on (instance) instance:sojourn_newly_scraped:bool)
            or increase(sojourn_path_compared_packets_total[5m])
            or sojourn_path_recently_pooled{counter="compared_packets"})
      # How many packets a sample stands for.
      - record: path:sojourn_weight:ratio5m
        expr: path:sojourn_estimated_delivered_packets:increase5m / (path:sojourn_delivered_packets:increase5m > 0)
      - record: path:sojourn_decided_packets:increase5m
        expr: path:sojourn_lost_packets:increase5m + path:sojourn_delivered_packets:increase5m
      - record: path:sojourn_sent_packets:increase5m
        expr: >
          path:sojourn_decided_packets:increase5m + path:sojourn_unknown_packets:increase5m
          or path:sojourn_decided_packets:increase5m
      # Collectors up to 0.3.0 give only counts of samples.
      - record: path:sojourn_weighed_lost:increase5m
        expr: path:sojourn_estimated_lost_packets:increase5m or path:sojourn_lost_packets:increase5m
      - record: path:sojourn_weighed_decided:increase5m
        expr: >
          path:sojourn_estimated_lost_packets:increase5m + path:sojourn_estimated_delivered_packets:increase5m
          or path:sojourn_decided_packets:increase5m
      - record: path:sojourn_own_max_loss:ratio
        expr: max by (src_site, dst_site, segment, carrier, hub) (last_over_time(sojourn_path_max_loss_ratio[10m]))
      # end_to_end answers only for loss that no other segment shows, such as that inside a tunnel.
      # So does a wan with legs and no threshold of its own, for loss that no leg or transit shows.
      - record: path:sojourn_loss:ratio5m
        expr: >
          (
            clamp_min(
              path:sojourn_weighed_lost:increase5m{segment="end_to_end"} - on (src_site, dst_site) group_left
                sum by (src_site, dst_site) (path:sojourn_weighed_lost:increase5m{segment!~"end_to_end|leg|transit"}), 0)
            or clamp_min(
              (path:sojourn_weighed_lost:increase5m{segment="wan",carrier=""} unless path:sojourn_own_max_loss:ratio)
                - on (src_site, dst_site) group_left
                sum by (src_site, dst_site) (path:sojourn_weighed_lost:increase5m{segment=~"leg|transit"}), 0)
            or path:sojourn_weighed_lost:increase5m
          ) / (path:sojourn_weighed_decided:increase5m > 0)
      # The threshold from the network file, or else 1%.
      - record: path:sojourn_max_loss:ratio
        expr: >
          path:sojourn_own_max_loss:ratio
          or (
            path:sojourn_decided_packets:increase5m{segment="end_to_end"} * 0 + on (src_site, dst_site) group_left
              max by (src_site, dst_site) (last_over_time(sojourn_path_max_loss_ratio[10m]))
          )
          or (path:sojourn_decided_packets:increase5m * 0 + 0.01)
      - record: site:sojourn_probe_trouble:bool
        expr: min by (site) (max by (site, probe) (sojourn_cluster_probe_reporting)) == 0
          or min by (site) (min_over_time(sojourn_cluster_probe_capture_healthy[5m])) == 0
          or max by (site) (sojourn_cluster_probe_retired)
      - record: hub:sojourn_probe_trouble:bool
        expr: label_replace(site:sojourn_probe_trouble:bool, "hub", "$1", "site", "(.*)")

      - record: cluster:sojourn_results_may_wait:bool
        expr: >
          max(sojourn_cluster_finality_lag_seconds) > 20 or min(sojourn_cluster_probe_reporting) == 0
          or count(max by (probe) (max_over_time(sojourn_cluster_probe_reporting[6m]))
            unless max by (probe) (sojourn_cluster_probe_reporting))
      # Its counters stand still while results are late, so 5 minutes cover an ever shorter tail of the time before.
      # So they do once a probe has been retired, which takes its series away, or while a tap of the path is blind.
      # Not by increase(), which has no value where its range holds only one scrape, nor by a plain offset, which has none
      # after a scrape that failed.
      - record: path:sojourn_held_up:bool
        expr: >
          (
            path:sojourn_decided_packets:increase5m and on () cluster:sojourn_results_may_wait:bool
            or path:sojourn_decided_packets:increase5m
              and on (src_site) label_replace(site:sojourn_probe_trouble:bool, "src_site", "$1", "site", "(.*)")
            or path:sojourn_decided_packets:increase5m
              and on (dst_site) label_replace(site:sojourn_probe_trouble:bool, "dst_site", "$1", "site", "(.*)")
            or path:sojourn_decided_packets:increase5m and on (hub) hub:sojourn_probe_trouble:bool
          )
          unless on (src_site, dst_site, segment, carrier, hub) (
            sojourn_path_delivered_packets_total > 0
              unless sojourn_path_delivered_packets_total == last_over_time(sojourn_path_delivered_packets_total[5m] offset 1m))
          unless on (src_site, dst_site, segment, carrier, hub) (
            sojourn_path_lost_packets_total > 0
              unless sojourn_path_lost_packets_total == last_over_time(sojourn_path_lost_packets_total[5m] offset 1m))
      - record: site:sojourn_probe_alert:bool
        expr: max by (site) (ALERTS{alertname=~"SojournProbeDown|SojournProbeBlind", alertstate="firing"})

      # The counters lack what a collector counted between its last scrape and its end, so the others then read the rows.
      - record: path:sojourn_recounted:bool
        expr: max by (kind, src_site, dst_site, segment, carrier, hub) (sojourn_cluster_recounted_breach{watch=""})

      # A path that leaves its pool soon after a takeover lacks what the other collector pooled. Only its rows count then.
      - record: path:sojourn_awaits_recount:bool
        expr: max by (src_site, dst_site, segment, carrier, hub) (sojourn_path_awaits_recount)

      - record: site:sojourn_probes:count
        expr: >
          count by (src_site) (label_replace(
            max by (site, probe) (max_over_time(sojourn_cluster_probe_reporting[6m])), "src_site", "$1", "site", "(.*)"))
      # A thin path's stray losses are down seconds too. Those of an outage are many, close together, or most of all.
      - record: path:sojourn_down_seconds:increase1m
        expr: >
          sum by (src_site, dst_site, segment, carrier, hub) (
            sojourn_path_down_seconds_total - sojourn_path_down_seconds_total offset 1m >= 0
            or (sojourn_path_down_seconds_total unless sojourn_path_down_seconds_total offset 5m
              unless (last_over_time(sojourn_path_down_seconds_total[5m] offset 5m)
                and on (instance) instance:sojourn_missed_a_scrape:bool)
              unless on (instance) instance:sojourn_newly_scraped:bool))
      - record: path:sojourn_decided_seconds:increase5m
        expr: path:sojourn_down_seconds:increase5m + path:sojourn_up_seconds:increase5m
      - record: path:sojourn_outage_seconds:increase5m
        expr: >
          path:sojourn_down_seconds:increase5m >= 5
          and (path:sojourn_down_seconds:increase5m >= 20 or max_over_time(path:sojourn_down_seconds:increase1m[5m]) >= 5
            or path:sojourn_down_seconds:increase5m > path:sojourn_up_seconds:increase5m)
      # Only lost samples prove an outage.
      - record: path:sojourn_proven_outage_seconds:increase5m
        expr: path:sojourn_outage_seconds:increase5m and path:sojourn_lost_packets:increase5m >= 3
      # Each edge probe of its source may count one outage. At least 8 are allowed for.
      - record: path:sojourn_explained_outage_seconds:increase5m
        expr: >
          sum by (src_site, dst_site) (path:sojourn_proven_outage_seconds:increase5m{segment!~"end_to_end|leg|transit"})
            * on (src_site) group_left () (site:sojourn_probes:count > 8)
          or 8 * sum by (src_site, dst_site) (path:sojourn_proven_outage_seconds:increase5m{segment!~"end_to_end|leg|transit"})
      # end_to_end answers only for outages that no other segment shows.
      - record: path:sojourn_own_outage_seconds:increase5m
        expr: >
          path:sojourn_proven_outage_seconds:increase5m{segment="end_to_end"} - on (src_site, dst_site) group_left
            path:sojourn_explained_outage_seconds:increase5m
          or path:sojourn_proven_outage_seconds:increase5m
      # Senders back off in an outage and lose few packets, so its time counts too.
      - record: path:sojourn_lossy:bool
        expr: >
          (
            (path:sojourn_loss:ratio5m > path:sojourn_max_loss:ratio and path:sojourn_lost_packets:increase5m >= 10)
            or (path:sojourn_own_outage_seconds:increase5m >= 5) / path:sojourn_decided_seconds:increase5m
              > path:sojourn_max_loss:ratio
          ) unless path:sojourn_awaits_recount:bool
          or max without (kind) (path:sojourn_recounted:bool{kind="loss"})
      # The wan of a path with legs answers only for loss that no leg or transit shows.
      - record: path:sojourn_lossy_in_a_step:bool
        expr: >
          path:sojourn_lossy:bool{segment="wan",carrier=""}
            and on (src_site, dst_site) path:sojourn_lossy:bool{segment=~"leg|transit"}
      # A blind tap turns just the lost packets into unknown ones, so those count as lost here.
      - record: path:sojourn_mended:bool
        expr: >
          path:sojourn_loss:ratio5m + path:sojourn_unknown_packets:increase5m / path:sojourn_sent_packets:increase5m
            <= path:sojourn_max_loss:ratio / 2
          and path:sojourn_decided_packets:increase5m >= 20
          unless path:sojourn_held_up:bool
      - record: path:sojourn_loss_alert:bool
        expr: max by (src_site, dst_site, segment, carrier, hub) (ALERTS{alertname="SojournPathLoss", alertstate="firing"})
      # A collector that takes a path over counts it in the pool. Until then, the pool's packets are other paths'.
      - record: path:sojourn_taken_over:bool
        expr: >
          (path:sojourn_loss_alert:bool unless on (src_site, dst_site, segment, carrier, hub) sojourn_path_lost_packets_total)
          or (path:sojourn_loss_alert:bool and on () changes(sojourn_collector_shards_led[15m]) > 0)
      # Traffic has left a path that has no packets while another carrier or the pool that took it has some, or that has
      # had none for half an hour. It has left a leg or transit that has none while packets arrive by another route.
      # A silence that is the monitor's own fault does not count.
      - record: path:sojourn_deserted:bool
        expr: >
          (
            (path:sojourn_loss_alert:bool unless path:sojourn_sent_packets:increase5m > 0) and (
              path:sojourn_loss_alert:bool
                and on (src_site, dst_site, segment, hub) path:sojourn_decided_packets:increase5m > 0
              or path:sojourn_loss_alert:bool{segment=~"leg|transit",dst_site!=""}
                and on (src_site, dst_site) path:sojourn_delivered_packets:increase5m{segment="wan"} > 0
              or path:sojourn_taken_over:bool
                and on (src_site, segment, carrier, hub) path:sojourn_decided_packets:increase5m{dst_site=""} > 0
              or path:sojourn_loss_alert:bool unless max_over_time(path:sojourn_sent_packets:increase5m[25m]) > 0
            )
          )
          unless on (src_site) label_replace(site:sojourn_probe_trouble:bool, "src_site", "$1", "site", "(.*)")
          unless on (dst_site) label_replace(site:sojourn_probe_trouble:bool, "dst_site", "$1", "site", "(.*)")
          unless on (src_site, dst_site) (
            (path:sojourn_sent_packets:increase5m or path:sojourn_loss_alert:bool) and on (hub) hub:sojourn_probe_trouble:bool)
          unless on () (absent(sojourn_collector_ready == 1) and absent(path:sojourn_sent_packets:increase5m))
          unless on () max(sojourn_collector_reaches_etcd) == 0

      # It lasts until packets show that the loss has ended, or traffic has left. Unknown packets show neither.
      - alert: SojournPathLoss
        expr: >
          (path:sojourn_lossy:bool unless (
            (path:sojourn_held_up:bool or path:sojourn_lossy_in_a_step:bool)
              unless on (src_site, dst_site, segment, carrier, hub) ALERTS{alertname="SojournPathLoss"}))
          or (path:sojourn_loss_alert:bool unless path:sojourn_mended:bool unless path:sojourn_deserted:bool)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: >-
            Loss from {{ $labels.src_site }} to {{ or $labels.dst_site `other sites` }} in the {{ $labels.segment }}
            segment{{ with $labels.hub }} from {{ . }}{{ end }}{{ with $labels.carrier }}, on {{ . }}{{ end }}

      # A thin path can be dead and lose no sample. Senders soon back off too far to raise it, but each try keeps it up.
      - alert: SojournPathOutageSuspected
        expr: >
          (path:sojourn_outage_seconds:increase5m{segment=~"wan|leg|transit"} / path:sojourn_decided_seconds:increase5m
              > path:sojourn_max_loss:ratio
              unless path:sojourn_awaits_recount:bool
            or max without (kind) (path:sojourn_recounted:bool{kind="suspected"})
            or (
              max by (src_site, dst_site, segment, carrier, hub) (
                ALERTS{alertname="SojournPathOutageSuspected", alertstate="firing"})
              and path:sojourn_down_seconds:increase5m > 0
              unless sum by (src_site, dst_site, segment, carrier, hub) (increase(sojourn_path_up_seconds_total[3m])) > 0))
          unless path:sojourn_lossy:bool
          unless (path:sojourn_held_up:bool unless path:sojourn_down_seconds:increase1m > 0
            unless on (src_site, dst_site, segment, carrier, hub) ALERTS{alertname="SojournPathOutageSuspected"})
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: >-
            Packets from {{ $labels.src_site }} to {{ or $labels.dst_site `other sites` }}{{ with $labels.carrier }}
            on {{ . }}{{ end }} went in and did not come out

      # The 99th percentile is above the threshold exactly when over 1% of packets are. Of under 100 samples, three
      # must be.
      - alert: SojournPathDelay
        expr: >
          (
            sum without (segment) (
              path:sojourn_slow_packets:increase5m / (path:sojourn_bounded_packets:increase5m >= 100) > 0.01
              unless path:sojourn_delivered_packets:increase5m < 100
              or (path:sojourn_slow_packets:increase5m > 2.5 * path:sojourn_weight:ratio5m)
                / path:sojourn_bounded_packets:increase5m > 0.01)
              unless on (src_site, dst_site, carrier, hub) path:sojourn_awaits_recount:bool
            or max without (kind, segment) (path:sojourn_recounted:bool{kind="delay"})
          ) unless on (src_site, dst_site, carrier, hub) (
            path:sojourn_held_up:bool{segment=~"wan|leg|transit"}
              unless on (src_site, dst_site, carrier, hub) ALERTS{alertname="SojournPathDelay"})
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: >-
            Delay from {{ $labels.src_site }} to {{ or $labels.dst_site `other sites` }}{{ with $labels.carrier }}
            on {{ . }}{{ end }} is above its threshold

      # A second's lone sample cannot vary, so it does not count as steady.
      - alert: SojournPathVariation
        expr: >
          (
            sum without (segment) (
              path:sojourn_varying_packets:increase5m / path:sojourn_timed_packets:increase5m > 0.01
              unless path:sojourn_delivered_packets:increase5m < 100
              or (path:sojourn_varying_packets:increase5m > 2.5 * path:sojourn_weight:ratio5m)
                / path:sojourn_compared_packets:increase5m > 0.01)
              unless on (src_site, dst_site, carrier, hub) path:sojourn_awaits_recount:bool
            or max without (kind, segment) (path:sojourn_recounted:bool{kind="variation"})
          ) unless on (src_site, dst_site, carrier, hub) (
            path:sojourn_held_up:bool{segment=~"wan|leg|transit"}
              unless on (src_site, dst_site, carrier, hub) ALERTS{alertname="SojournPathVariation"})
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: >-
            Delay from {{ $labels.src_site }} to {{ or $labels.dst_site `other sites` }}{{ with $labels.carrier }}
            on {{ . }}{{ end }} varies by more than its threshold

      # end_to_end would repeat the alert of another segment.
      - alert: SojournPathUnknown
        expr: >
          (path:sojourn_unknown_packets:increase5m{segment!~"end_to_end|leg|transit"} >= 100)
            > path:sojourn_decided_packets:increase5m / 4
          unless on (src_site) label_replace(site:sojourn_probe_alert:bool, "src_site", "$1", "site", "(.*)")
          unless on (dst_site) label_replace(site:sojourn_probe_alert:bool, "dst_site", "$1", "site", "(.*)")
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Many packets from {{ $labels.src_site }} to {{ or $labels.dst_site `other sites` }} cannot be judged"

  - name: sojourn-watches
    rules:
      - record: watch:sojourn_lost_packets:increase5m
        expr: >
          sum by (watch, src_site, dst_site, segment, carrier, hub) (
            (sojourn_watch_lost_packets_total unless sojourn_watch_lost_packets_total offset 5m
              unless (last_over_time(sojourn_watch_lost_packets_total[5m] offset 5m)
                and on (instance) instance:sojourn_missed_a_scrape:bool)
              unless on (instance) instance:sojourn_newly_scraped:bool)
            or increase(sojourn_watch_lost_packets_total[5m]))
      - record: watch:sojourn_estimated_lost_packets:increase5m
        expr: >
          sum by (watch, src_site, dst_site, segment, carrier, hub) (
            (sojourn_watch_estimated_lost_packets_total unless sojourn_watch_estimated_lost_packets_total offset 5m
              unless (last_over_time(sojourn_watch_estimated_lost_packets_total[5m] offset 5m)
                and on (instance) instance:sojourn_missed_a_scrape:bool)
              unless on (instance) instance:sojourn_newly_scraped:bool)
            or increase(sojourn_watch_estimated_lost_packets_total[5m]))
      - record: watch:sojourn_estimated_delivered_packets:increase5m
        expr: >
          sum by (watch, src_site, dst_site, segment, carrier, hub) (
            (sojourn_watch_estimated_delivered_packets_total unless sojourn_watch_estimated_delivered_packets_total offset 5m
              unless (last_over_time(sojourn_watch_estimated_delivered_packets_total[5m] offset 5m)
                and on (instance) instance:sojourn_missed_a_scrape:bool)
              unless on (instance) instance:sojourn_newly_scraped:bool)
            or increase(sojourn_watch_estimated_delivered_packets_total[5m]))
      - record: watch:sojourn_delivered_packets:increase5m
        expr: >
          sum by (watch, src_site, dst_site, segment, carrier, hub) (
            (sojourn_watch_delivered_packets_total unless sojourn_watch_delivered_packets_total offset 5m
              unless (last_over_time(sojourn_watch_delivered_packets_total[5m] offset 5m)
                and on (instance) instance:sojourn_missed_a_scrape:bool)
              unless on (instance) instance:sojourn_newly_scraped:bool)
            or increase(sojourn_watch_delivered_packets_total[5m]))
      - record: watch:sojourn_weight:ratio5m
        expr: watch:sojourn_estimated_delivered_packets:increase5m / (watch:sojourn_delivered_packets:increase5m > 0)
      - record: watch:sojourn_slow_packets:increase5m
        expr: >
          sum by (watch, src_site, dst_site, segment, carrier, hub) (
            (sojourn_watch_slow_packets_total unless sojourn_watch_slow_packets_total offset 5m
              unless (last_over_time(sojourn_watch_slow_packets_total[5m] offset 5m)
                and on (instance) instance:sojourn_missed_a_scrape:bool)
              unless on (instance) instance:sojourn_newly_scraped:bool)
            or increase(sojourn_watch_slow_packets_total[5m]))
      - record: watch:sojourn_varying_packets:increase5m
        expr: >
          sum by (watch, src_site, dst_site, segment, carrier, hub) (
            (sojourn_watch_varying_packets_total unless sojourn_watch_varying_packets_total offset 5m
              unless (last_over_time(sojourn_watch_varying_packets_total[5m] offset 5m)
                and on (instance) instance:sojourn_missed_a_scrape:bool)
              unless on (instance) instance:sojourn_newly_scraped:bool)
            or increase(sojourn_watch_varying_packets_total[5m]))
      - record: watch:sojourn_timed_packets:increase5m
        expr: >
          sum by (watch, src_site, dst_site, segment, carrier, hub) (
            (sojourn_watch_timed_packets_total unless sojourn_watch_timed_packets_total offset 5m
              unless (last_over_time(sojourn_watch_timed_packets_total[5m] offset 5m)
                and on (instance) instance:sojourn_missed_a_scrape:bool)
              unless on (instance) instance:sojourn_newly_scraped:bool)
            or increase(sojourn_watch_timed_packets_total[5m]))
      - record: watch:sojourn_compared_packets:increase5m
        expr: >
          sum by (watch, src_site, dst_site, segment, carrier, hub) (
            (sojourn_watch_compared_packets_total unless sojourn_watch_compared_packets_total offset 5m
              unless (last_over_time(sojourn_watch_compared_packets_total[5m] offset 5m)
                and on (instance) instance:sojourn_missed_a_scrape:bool)
              unless on (instance) instance:sojourn_newly_scraped:bool)
            or increase(sojourn_watch_compared_packets_total[5m]))
      - record: watch:sojourn_own_max_loss:ratio
        expr: max by (watch, src_site, dst_site, segment, carrier, hub) (last_over_time(sojourn_watch_max_loss_ratio[10m]))
      # A watched flow may be thin, so three samples are enough. end_to_end names no carrier, and borrows a threshold.
      # So does a wan with legs, which then answers only for loss that they do not show.
      - record: watch:sojourn_lossy:bool
        expr: >
          (
            (watch:sojourn_estimated_lost_packets:increase5m{segment="wan",carrier=""} unless watch:sojourn_own_max_loss:ratio)
              - on (watch, src_site, dst_site) group_left
              sum by (watch, src_site, dst_site) (watch:sojourn_estimated_lost_packets:increase5m{segment=~"leg|transit"})
            or watch:sojourn_estimated_lost_packets:increase5m
          )
            / (watch:sojourn_estimated_lost_packets:increase5m + watch:sojourn_estimated_delivered_packets:increase5m)
          > (
            watch:sojourn_own_max_loss:ratio
            or watch:sojourn_lost_packets:increase5m{segment="wan",carrier=""} * 0 + on (watch, src_site, dst_site) group_left
              max by (watch, src_site, dst_site) (watch:sojourn_own_max_loss:ratio{segment=~"leg|transit"})
            or watch:sojourn_lost_packets:increase5m{segment="end_to_end"} * 0 + on (watch, src_site, dst_site) group_left
              max by (watch, src_site, dst_site) (
                watch:sojourn_own_max_loss:ratio
                or watch:sojourn_lost_packets:increase5m{segment=~"wan|leg",carrier!=""} * 0 + 0.01)
            or watch:sojourn_lost_packets:increase5m * 0 + 0.01
          )
          and watch:sojourn_lost_packets:increase5m >= 3
          or max by (watch, src_site, dst_site, segment, carrier, hub) (sojourn_cluster_recounted_breach{watch!="",kind="loss"})
      - record: watch:sojourn_late:bool
        expr: >
          watch:sojourn_slow_packets:increase5m >= 3 > watch:sojourn_timed_packets:increase5m / 100
            unless watch:sojourn_slow_packets:increase5m <= 2.5 * watch:sojourn_weight:ratio5m
          or watch:sojourn_varying_packets:increase5m >= 3
            > (watch:sojourn_compared_packets:increase5m or watch:sojourn_timed_packets:increase5m) / 100
            unless watch:sojourn_varying_packets:increase5m <= 2.5 * watch:sojourn_weight:ratio5m
          or max by (watch, src_site, dst_site, segment, carrier, hub) (sojourn_cluster_recounted_breach{watch!="",kind!="loss"})

      # As for paths.
      - record: watch:sojourn_held_up:bool
        expr: >
          watch:sojourn_lost_packets:increase5m and on () cluster:sojourn_results_may_wait:bool
          unless on (watch, src_site, dst_site, segment, carrier, hub) (
            sojourn_watch_delivered_packets_total > 0
              unless sojourn_watch_delivered_packets_total == last_over_time(sojourn_watch_delivered_packets_total[5m] offset 1m))
          unless on (watch, src_site, dst_site, segment, carrier, hub) (
            sojourn_watch_lost_packets_total > 0
              unless sojourn_watch_lost_packets_total == last_over_time(sojourn_watch_lost_packets_total[5m] offset 1m))

      # Only wan names a carrier, so end_to_end speaks only where wan does not.
      - alert: SojournWatchLoss
        expr: >
          (
            watch:sojourn_lossy:bool{segment=~"leg|transit"}
            or on (watch, src_site, dst_site) watch:sojourn_lossy:bool{segment="wan"}
            or on (watch, src_site, dst_site) watch:sojourn_lossy:bool
          ) unless on (watch, src_site, dst_site, segment, carrier, hub) (
            watch:sojourn_held_up:bool
              unless on (watch, src_site, dst_site, segment, carrier, hub) ALERTS{alertname="SojournWatchLoss"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: >-
            {{ $labels.watch }} loses packets
            from {{ $labels.src_site }} to {{ $labels.dst_site }}{{ with $labels.carrier }} on {{ . }}{{ end }}
      - alert: SojournWatchDelay
        expr: >
          (
            watch:sojourn_late:bool{segment=~"leg|transit"}
            or on (watch, src_site, dst_site) watch:sojourn_late:bool{segment="wan"}
            or on (watch, src_site, dst_site) watch:sojourn_late:bool
          ) unless on (watch, src_site, dst_site, segment, carrier, hub) (
            watch:sojourn_held_up:bool
              unless on (watch, src_site, dst_site, segment, carrier, hub) ALERTS{alertname="SojournWatchDelay"})
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $labels.watch }} is beyond its threshold for delay or variation
            from {{ $labels.src_site }} to {{ $labels.dst_site }}{{ with $labels.carrier }} on {{ . }}{{ end }}

  - name: sojourn-probes
    rules:
      - alert: SojournProbeDown
        expr: max by (probe, site) (sojourn_cluster_probe_reporting) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No collector hears from {{ $labels.probe }}; mend it or retire it"
      - alert: SojournProbeBlind
        expr: avg by (probe, site) (avg_over_time(sojourn_cluster_probe_capture_healthy[2m])) < 0.8
          and on (probe) sojourn_cluster_probe_reporting == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.probe }} cannot vouch for its capture"
      - alert: SojournProbeClock
        expr: max by (probe, site) (sojourn_cluster_probe_clock_trusted) == 0
          or min by (probe, site) (sojourn_cluster_probe_clock_error_seconds) > 0.0002
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.probe }} degrades its delays"
      - alert: SojournProbeBacklog
        expr: min by (probe, site) (sojourn_cluster_probe_backlog_seconds) > 300
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.probe }} holds reports that no collector has saved"
      - alert: SojournProbeOverBudget
        expr: min by (probe, site) (sojourn_cluster_probe_sampling_halvings) > 0
          unless on () max(sojourn_cluster_overload_halvings) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.probe }} samples less than it should, to stay under 1% of its link"

  - name: sojourn-collectors
    rules:
      # By majority, because a collector that is cut off takes all the others for dead.
      - alert: SojournCollectorDown
        expr: avg by (collector) (sojourn_cluster_collector_reachable) <= 0.5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Collector {{ $labels.collector }} cannot be reached"
      - alert: SojournCollectorNotReady
        expr: max by (collector) (sojourn_collector_ready) == 0 and on () max(sojourn_collector_ready) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Collector {{ $labels.collector }} runs, but is not ready; sojourn status says why"
      - alert: SojournEtcdUnreachable
        expr: max(sojourn_collector_reaches_etcd) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No collector reaches etcd, so nothing becomes final
      # A collector that reaches no member says nothing of any one of them.
      - alert: SojournEtcdMemberDown
        expr: >
          avg by (member) (sojourn_cluster_etcd_member_up unless on (instance) sojourn_collector_reaches_etcd == 0) <= 0.5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "etcd member {{ $labels.member }} is out of service; sojourn status says why"
      - alert: SojournShardsShortOfCopies
        expr: >
          min(sojourn_cluster_shards_short_of_copies and on (instance) sojourn_collector_shards_held > 0) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards have no failure to spare, so restart no collector; sojourn status says why"
      # Backlogs that grow at every probe are not the probes' doing. A collector that is cut off may know of no lag.
      - alert: SojournFinalityLate
        expr: >
          min(sojourn_cluster_finality_lag_seconds unless on (instance) sojourn_collector_reaches_etcd == 0) > 60
          unless on () (
            max by (probe) (sojourn_cluster_probe_reporting) == 0 unless on ()
              min(sojourn_cluster_unexplained_lag_seconds unless on (instance) sojourn_collector_reaches_etcd == 0) > 60)
          unless on () (
            sojourn_cluster_probe_backlog_seconds > 30
            and (delta(sojourn_cluster_probe_backlog_seconds[2m]) < 0 or (
              sojourn_cluster_probe_backlog_seconds and on () min(sojourn_cluster_probe_backlog_seconds) <= 30))
            unless on () min(
              sojourn_cluster_lag_apart_from_backlogs_seconds unless on (instance) sojourn_collector_reaches_etcd == 0) > 60)
          unless on () max(sojourn_collector_reaches_etcd) == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Results are late and no probe explains it; sojourn status says why
      - alert: SojournCollectorOverloaded
        expr: max by (collector, in) (sojourn_collector_overloaded) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.collector }} is overloaded in {{ $labels.in }}, so probes sample less"
      - alert: SojournCollectorMemoryShort
        expr: max by (collector) (sojourn_collector_shards_without_memory) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.collector }} is at its memory budget, so some rows come later"
      # A collector refuses input once it is down to its reserve, which is far over 5% of a small disk.
      - alert: SojournCollectorDiskLow
        expr: >
          sojourn_collector_free_bytes
            < (sojourn_collector_free_bytes + sojourn_collector_result_bytes + sojourn_collector_input_bytes) / 20
          or sojourn_collector_free_bytes
            < 1.5 * clamp_max((sojourn_collector_free_bytes + sojourn_collector_input_bytes) / 3, 4 * 2^30)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.collector }} is nearly full"
      # A probe's series is there if its own metrics are scraped.
      - alert: SojournCertificateExpiring
        expr: '{__name__=~"sojourn_(collector|probe)_certificate_expiry_timestamp_seconds"} - time() < 30 * 86400'
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ or $labels.collector $labels.probe $labels.instance }} expires within 30 days"
      - alert: SojournAbsent
        expr: absent(sojourn_collector_ready == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No collector is ready

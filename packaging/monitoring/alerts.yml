# Each node is scraped through every controller, so its series come once for each value of `via`.
groups:
  - name: seawall
    rules:
      - alert: SeawallAttackBegan
        expr: >-
          max by (kind) (seawall_attack_open) == 1
        labels: { severity: info }
        annotations:
          summary: "An attack of the kind {{ $labels.kind }} has begun. Nothing needs doing unless another alert follows. See `seawall attacks`."
      - alert: SeawallClientsCannotConnect
        # A controller that is cut off hears of no route, and of no certificate.
        expr: >-
          min by (cause) (seawall_outage{cause="routes"}) == 1 or max by (cause) (seawall_outage{cause="certificate"}) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Clients cannot connect, because of the {{ $labels.cause }}. See `seawall status`."
      - alert: SeawallClientsLate
        expr: >-
          max(seawall_steering_missed_share) > 0.02 unless min(seawall_outage{cause="routes"}) == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Full links make over 2% of requests late, and steering has not cured it. See `seawall steering`."
      - alert: SeawallOriginsRefusing
        expr: >-
          sum by (service) (rate(seawall_service_requests_total{outcome="refused"}[1m]))
          > 0.01 * sum by (service) (rate(seawall_service_requests_total{outcome!~"bot|rejected"}[1m]))
          or max(seawall_cap_door_open) == 0
          or sum(rate(seawall_filter_packets_total{verdict="syn_refused"}[1m])) > 0
          or sum(rate(seawall_proxy_no_room_total[1m])) > 0
          or sum(rate(seawall_proxy_refusals_total{reason=~"gateway_busy|no_application"}[1m])) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Clients are refused for want of room at the origins. See `seawall status`."
      - alert: SeawallCapUnusable
        expr: seawall_cap_awaits_confirmations == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Requests are refused below the cap, because the applications are slow to confirm them. Set `application_http2`, `expect_continue` or `count_on_ack`; see docs/operating/capacity.md."
      - alert: SeawallRequestsFailing
        expr: >-
          sum by (service) (rate(seawall_service_requests_total{outcome="failed"}[1m]))
          > 0.05 * sum by (service) (rate(seawall_service_requests_total{outcome!~"bot|rejected"}[1m]))
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Over 5% of requests to {{ $labels.service }} get a server error or no answer."
      - alert: SeawallSitesDark
        expr: >-
          (sum(max by (instance) (seawall_bgp_announcing)) or vector(0))
          < 0.8 * count(max by (peer) (seawall_node_up{role="site"}))
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Over a fifth of the sites announce nothing. See `seawall status`."
      - alert: SeawallKeyedRequestsRefused
        # The window is shorter than `for`, or a moment's refusals would outlast it.
        expr: >-
          min(seawall_ledger_available) == 0 or sum(rate(seawall_proxy_refusals_total{reason="ledger_unavailable"}[40s])) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The retry ledger cannot record keys. See `seawall ledger`."
      - alert: SeawallLostOutcomes
        expr: >-
          max(seawall_ledger_lost_outcomes) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Some requests may or may not have been carried out. See `seawall ledger lost`."
      - alert: SeawallApplicationDown
        expr: >-
          max by (instance, service) (seawall_proxy_healthy_applications or seawall_proxy_application_healthy) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has no healthy application for {{ $labels.service }}."
      - alert: SeawallUnwatched
        expr: >-
          absent(seawall_store_leading)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No controller can be scraped, so the other alerts are blind. See `seawall status`."
      - alert: SeawallNoLeader
        expr: >-
          max(seawall_store_leading) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No controller leads. Traffic is served, but rules and announcements cannot change, and restarted nodes wait."
      - alert: SeawallRulesOnHold
        expr: >-
          max(seawall_rules_on_hold) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The store has lost rules, and none can change until `seawall rules restore` or `resume`."
      - alert: SeawallNodeDown
        # A controller that is cut off still hears itself.
        expr: >-
          max by (peer, role) (seawall_node_up
          unless on (instance, peer) label_replace(seawall_store_leading, "peer", "$1", "instance", "(.*)")) == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "No controller hears the {{ $labels.role }} {{ $labels.peer }}."
      - alert: SeawallNodeNotReady
        expr: >-
          max without (via) (seawall_ready) == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot do its job. `seawall status` says what it lacks."
      - alert: SeawallConfigsDiffer
        expr: >-
          count(count by (config) (seawall_config_info)) > 1
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "Some nodes have not reloaded, and may still admit a revoked certificate. See `seawall status`."
      - alert: SeawallCertificateExpiring
        expr: >-
          min by (service) (seawall_proxy_certificate_overdue_timestamp_seconds) < time()
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.service }} is overdue for renewal. See `seawall status`."
      - alert: SeawallBgpSessionDown
        expr: >-
          max without (via) (seawall_bgp_session_up) == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has no session with {{ $labels.neighbour }}."
      - alert: SeawallRulesLagging
        expr: >-
          max(seawall_rules_lag_seconds) > 2
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "A slow site is holding rule writers back."
      - alert: SeawallTableNearlyFull
        expr: >-
          max without (via) (seawall_filter_table_entries / seawall_filter_table_capacity_entries) > 0.9
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The {{ $labels.table }} table at {{ $labels.instance }} is over 90% full."

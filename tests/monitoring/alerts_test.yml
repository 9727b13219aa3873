rule_files: [../../packaging/monitoring/alerts.yml]
evaluation_interval: 15s

tests:
  - name: Bots that are refused only inform, and clients that are refused or failed wake somebody
    interval: 15s
    input_series:
      - { series: 'seawall_attack_open{kind="bots"}', values: 0+0x8 1+0x40 }
      - { series: 'seawall_service_requests_total{service="pay", outcome="answered"}', values: 0+1000x48 }
      - { series: 'seawall_service_requests_total{service="pay", outcome="bot"}', values: 0+0x8 0+90000x40 }
      - { series: 'seawall_service_requests_total{service="pay", outcome="refused"}', values: 0+1x28 28+100x20 }
      - { series: 'seawall_service_requests_total{service="pay", outcome="failed"}', values: 0+1x28 28+100x20 }
    alert_rule_test:
      - { eval_time: 1m, alertname: SeawallAttackBegan, exp_alerts: [] }
      - { eval_time: 7m, alertname: SeawallOriginsRefusing, exp_alerts: [] }
      - { eval_time: 7m, alertname: SeawallRequestsFailing, exp_alerts: [] }
      - eval_time: 3m
        alertname: SeawallAttackBegan
        exp_alerts:
          - exp_labels: { severity: info, kind: bots }
            exp_annotations:
              summary: An attack of the kind bots has begun. Nothing needs doing unless another alert follows. See `seawall attacks`.
      - eval_time: 11m
        alertname: SeawallOriginsRefusing
        exp_alerts:
          - exp_labels: { severity: critical, service: pay }
            exp_annotations:
              summary: Clients are refused for want of room at the origins. See `seawall status`.
      - eval_time: 11m
        alertname: SeawallRequestsFailing
        exp_alerts:
          - exp_labels: { severity: critical, service: pay }
            exp_annotations: { summary: Over 5% of requests to pay get a server error or no answer. }

  - name: Refusals for slow confirmations name the remedy, unless they pass
    interval: 1m
    input_series:
      - { series: 'seawall_cap_awaits_confirmations{instance="ams-1"}', values: 0 1 0 0 1+0x4 }
    alert_rule_test:
      - { eval_time: 3m, alertname: SeawallCapUnusable, exp_alerts: [] }
      - eval_time: 7m
        alertname: SeawallCapUnusable
        exp_alerts:
          - exp_labels: { severity: warning, instance: ams-1 }
            exp_annotations:
              summary: Requests are refused below the cap, because the applications are slow to confirm them. Set `application_http2`, `expect_continue` or `count_on_ack`; see docs/operating/capacity.md.

  - name: One controller's broken path is not a dead node, and no controller at all is an alarm
    interval: 1m
    input_series:
      - { series: 'seawall_node_up{instance="a", peer="ams", role="site"}', values: 0+0x10 }
      - { series: 'seawall_node_up{instance="b", peer="ams", role="site"}', values: 1+0x4 0+0x5 }
    alert_rule_test:
      - { eval_time: 4m, alertname: SeawallNodeDown, exp_alerts: [] }
      - eval_time: 9m
        alertname: SeawallNodeDown
        exp_alerts:
          - exp_labels: { severity: warning, peer: ams, role: site }
            exp_annotations: { summary: No controller hears the site ams. }
      - eval_time: 2m
        alertname: SeawallUnwatched
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: No controller can be scraped, so the other alerts are blind. See `seawall status`.

  - name: Controllers that answer and do not lead are no leader, and a series that comes two ways counts once
    interval: 1m
    input_series:
      - { series: 'seawall_store_leading{instance="a", via="a"}', values: 0+0x10 }
      - { series: 'seawall_node_up{instance="a", via="a", peer="ams", role="site"}', values: 1+0x10 }
      - { series: 'seawall_node_up{instance="a", via="a", peer="fra", role="site"}', values: 0+0x10 }
      - { series: 'seawall_bgp_announcing{instance="ams", via="a"}', values: 1+0x10 }
      - { series: 'seawall_bgp_announcing{instance="ams", via="b"}', values: 1+0x10 }
    alert_rule_test:
      - { eval_time: 3m, alertname: SeawallUnwatched, exp_alerts: [] }
      - eval_time: 2m
        alertname: SeawallNoLeader
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: No controller leads. Traffic is served, but rules and announcements cannot change, and restarted nodes wait.
      - eval_time: 3m
        alertname: SeawallSitesDark
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: Over a fifth of the sites announce nothing. See `seawall status`. }

  - name: A controller that only hears itself is down, and a log on hold is an alarm
    interval: 1m
    input_series:
      - { series: 'seawall_store_leading{instance="a"}', values: 1+0x10 }
      - { series: 'seawall_store_leading{instance="b"}', values: 0+0x10 }
      - { series: 'seawall_node_up{instance="a", peer="a", role="controller"}', values: 1+0x10 }
      - { series: 'seawall_node_up{instance="a", peer="b", role="controller"}', values: 1+0x4 0+0x5 }
      - { series: 'seawall_node_up{instance="b", peer="b", role="controller"}', values: 1+0x10 }
      - { series: 'seawall_rules_on_hold{instance="a"}', values: 0+0x4 1+0x5 }
    alert_rule_test:
      - { eval_time: 4m, alertname: SeawallNodeDown, exp_alerts: [] }
      - { eval_time: 4m, alertname: SeawallRulesOnHold, exp_alerts: [] }
      - eval_time: 8m
        alertname: SeawallNodeDown
        exp_alerts:
          - exp_labels: { severity: warning, peer: b, role: controller }
            exp_annotations: { summary: No controller hears the controller b. }
      - eval_time: 7m
        alertname: SeawallRulesOnHold
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: The store has lost rules, and none can change until `seawall rules restore` or `resume`.

  - name: A moment's refusals of keys, or one greedy address, are no alarm
    interval: 15s
    input_series:
      - { series: 'seawall_proxy_refusals_total{reason="ledger_unavailable"}', values: 0+0x8 3 7+0x10 }
      - { series: seawall_proxy_refused_connections_total, values: 0+50x20 }
      - { series: seawall_proxy_no_room_total, values: 0+0x20 }
    alert_rule_test:
      - { eval_time: 195s, alertname: SeawallKeyedRequestsRefused, exp_alerts: [] }
      - { eval_time: 4m, alertname: SeawallOriginsRefusing, exp_alerts: [] }

  - name: Refusals that last are an alarm, even at two a minute
    interval: 15s
    input_series:
      - { series: 'seawall_proxy_refusals_total{reason="ledger_unavailable"}', values: 0 1 1 2 2 3 3 4 4 5 5 6 6 }
      - { series: seawall_proxy_no_room_total, values: 0 1 1 2 2 3 3 4 4 5 5 6 6 }
    alert_rule_test:
      - eval_time: 3m
        alertname: SeawallKeyedRequestsRefused
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: The retry ledger cannot record keys. See `seawall ledger`. }
      - eval_time: 3m
        alertname: SeawallOriginsRefusing
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: Clients are refused for want of room at the origins. See `seawall status`. }

  - name: A reload may take a while to reach everyone, and a certificate gives notice
    interval: 1m
    input_series:
      - { series: 'seawall_config_info{instance="ams", config="old"}', values: 1+0x40 }
      - { series: 'seawall_config_info{instance="lon", config="new"}', values: 1+0x40 }
      - { series: 'seawall_proxy_certificate_overdue_timestamp_seconds{service="pay"}', values: 1200+0x40 }
    alert_rule_test:
      - { eval_time: 19m, alertname: SeawallConfigsDiffer, exp_alerts: [] }
      - { eval_time: 19m, alertname: SeawallCertificateExpiring, exp_alerts: [] }
      - eval_time: 31m
        alertname: SeawallConfigsDiffer
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: Some nodes have not reloaded, and may still admit a revoked certificate. See `seawall status`.
      - eval_time: 31m
        alertname: SeawallCertificateExpiring
        exp_alerts:
          - exp_labels: { severity: warning, service: pay }
            exp_annotations: { summary: The certificate of pay is overdue for renewal. See `seawall status`. }

  - name: Missing routes wake somebody once all controllers agree, and are not blamed on full links
    interval: 1m
    input_series:
      - { series: 'seawall_outage{instance="a", cause="routes"}', values: 1+0x10 }
      - { series: 'seawall_outage{instance="b", cause="routes"}', values: 0+0x4 1+0x5 }
      - { series: 'seawall_steering_missed_share{instance="b"}', values: 0+0x4 1+0x5 }
    alert_rule_test:
      - { eval_time: 4m, alertname: SeawallClientsCannotConnect, exp_alerts: [] }
      - { eval_time: 9m, alertname: SeawallClientsLate, exp_alerts: [] }
      - eval_time: 9m
        alertname: SeawallClientsCannotConnect
        exp_alerts:
          - exp_labels: { severity: critical, cause: routes }
            exp_annotations: { summary: "Clients cannot connect, because of the routes. See `seawall status`." }

  - name: A service whose servers have no address is down
    interval: 1m
    input_series:
      - { series: 'seawall_proxy_healthy_applications{instance="b1", service="pay"}', values: 0+0x3 }
    alert_rule_test:
      - eval_time: 2m
        alertname: SeawallApplicationDown
        exp_alerts:
          - exp_labels: { severity: critical, instance: b1, service: pay }
            exp_annotations: { summary: b1 has no healthy application for pay. }

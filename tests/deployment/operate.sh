#!/usr/bin/env bash
# The second half of follow-guide: the running mesh gains a service and a site, meets odd packets and a flood, has its
# certificates replaced and its store lost, and retires the site. One client pays on one connection all the while.
# shellcheck disable=SC2154 # follow-guide and machines.sh set the shared variables

files=http://203.0.113.2

client() {
  ip netns exec clients "$@"
}

fetch() {
  client curl --noproxy '*' -fsS --max-time 60 "$@"
}

# refused TEXT COMMAND...: the command fails, and says this.
refused() {
  if "${@:2}" >"$scratch/refusal.out" 2>&1; then return 1; fi
  grep -F "$1" "$scratch/refusal.out"
}

# counts NODE PATTERN: some metric of the node that matches is above zero.
counts() {
  on "$1" curl --noproxy '*' -fsS localhost:7482/metrics | grep -E "^seawall_$2.* [1-9]" >/dev/null
}

hand_profile() {
  rm -rf "$(home_of "$1")/profile"
  cp -r "$(home_of lon)/profiles/$1" "$(home_of "$1")/profile"
}

reload() {
  for node in "$@"; do
    hand_profile "$node"
    follow "every node, to reload" 1 "$node"
  done
}

change_mesh() {
  sed -i "$@" "$(home_of lon)/mesh.toml"
  follow "the operator's machine, to change the mesh" 1 lon
  reload "${nodes[@]}"
}

mac_of() {
  ip netns exec "$1" cat "/sys/class/net/$2/address"
}

# add_vlan NAME TRUNK ADDRESS
add_vlan() {
  ip -n "$1" tuntap add vlan100 mode tap
  ip -n "$1" link set vlan100 up mtu 9000 address "$(mac_of "$1" "$2")"
  ip -n "$1" address add "$3" dev vlan100
  ip netns exec "$1" python3 "$here/wire/vlan.py" "$2" vlan100 100 >"$scratch/vlan-$1.out" 2>&1 &
}

# Its trunk has jumbo frames and four queues. Its session is on a VLAN, with a password and TTL security.
build_third_site() {
  boot par "$checkout"
  plug_backhaul par 10.0.0.13
  local wire=(mtu 9000 numrxqueues 4 numtxqueues 4)
  ip -n par link add trunk "${wire[@]}" up type veth peer par netns router "${wire[@]}"
  ip -n router link set par up
  ip netns exec router ethtool -K par tx off gro on >/dev/null
  add_vlan par trunk 198.18.3.2/30
  add_vlan router par 198.18.3.1/30
  ip -n par address add 198.18.4.2/30 dev trunk
  ip -n par route add default via 198.18.3.1
  on router vtysh -c configure -c 'router bgp 64600' -c 'neighbor 198.18.3.2 remote-as 64512' \
    -c 'neighbor 198.18.3.2 password sesame' -c 'neighbor 198.18.3.2 ttl-security hops 1'
  cp "$scratch"/package/*.deb "$(home_of par)"
  follow "every node" 1 par >"$scratch/install.out"
}

add_a_service_and_a_site() {
  on application install -d -o www-data /var/www/files
  on application tee /etc/nginx/sites-enabled/files >/dev/null \
    <<<'server { listen 8081; root /var/www/files; dav_methods PUT; client_max_body_size 8m; }'
  on application systemctl reload nginx
  change_mesh -e 's/8080"] }/8080"], files = ["10.0.0.40:8081"] }/' -e "\$r $here/additions.toml"

  hand_profile par
  follow "every node" 2 par
  refused "cannot read /etc/seawall/transit.password" on par seawall check
  on par install -m 0600 /dev/stdin /etc/seawall/transit.password <<<sesame
  refused "the user seawall cannot read /etc/seawall/transit.password" on par seawall check
  on par sh -c 'chgrp seawall /etc/seawall/transit.password && chmod g+r /etc/seawall/transit.password'
  follow "each site" 1 par
  nodes+=(par)
  operator status --wait 120

  refused "belongs to another user" on par seawall site
  refused "another daemon is running" on par runuser -u seawall -- seawall site
  on par seawall top
}

start_prometheus() {
  # The manual's mesh has three controllers, and this one has one.
  sed -n '/^rule_files:/,/target_label: __address__/{/[*]nodes/d; /scrape_interval/d; s/rom, vie\]/par]/; p}' \
    "$manual/monitoring.md" >"$(home_of lon)/profiles/prometheus.yml"
  echo 'global: { scrape_interval: 1s }' >>"$(home_of lon)/profiles/prometheus.yml"
  on lon systemd-run --working-directory=/srv/home prometheus --config.file=profiles/prometheus.yml \
    --web.listen-address=127.0.0.1:9090
}

has_series() {
  on lon curl --noproxy '*' -fsS 127.0.0.1:9090/api/v1/query --data-urlencode "query=$1" | jq -e '.data.result[0]'
}

every_grafana_panel_has_data() {
  wait_until "Prometheus reaches every node" has_series "sum(up) == ${#nodes[@]}"
  local queries
  mapfile -t queries < <(on lon jq -r '.panels[].targets[].expr' /usr/share/seawall/monitoring/grafana.json)
  for query in "${queries[@]}"; do wait_until "Prometheus has $query" has_series "$query"; done
}

round_trip() {
  fetch --upload-file "$scratch/blob" "$files/$1"
  fetch "$files/$1" | cmp - "$scratch/blob"
}

send_odd_packets() {
  operator drain ams fra
  wait_until "clients go to par" routed_to vlan100
  head -c 1M /dev/urandom >"$scratch/blob"
  ip -n clients link set uplink mtu 9000
  ip -n router link set clients mtu 9000
  round_trip jumbo
  ip -n router route add 198.51.100.2 dev clients mtu 1000
  round_trip narrow
  ip -n router route del 198.51.100.2
  client python3 "$here/wire/options.py" 203.0.113.2

  counts par 'filter_native'
  wait_until "the VLAN's packets count for its neighbour" eval 'round_trip again && counts par "filter_packets_total.*transit.*established"'
  counts par 'filter_packets_total.*too_big'
  (($(ip netns exec par ethtool -S trunk | grep -cE 'rx_queue_._xdp_packets: [1-9]') > 1))
}

reach_the_host_under_a_flood() {
  on par systemd-run python3 -m http.server 22
  wait_until "the host listens" fetch http://198.18.3.2:22/
  local before
  before=$(bgp_updates)
  ip netns exec router python3 "$here/wire/flood.py" par "$(mac_of par trunk)" 203.0.113.1 198.18.3.2 &
  local flood=$!
  wait_until "the flood arrives" counts par 'filter_packets_total.*fragment'
  ip -n par neigh del 198.18.3.1 dev vlan100
  fetch -o /dev/null http://198.18.3.2:22/
  round_trip flooded
  operator capture par --out flood.pcapng --packets 10 --verdict wrong_protocol --json | jq -e '.packets == 10'
  every_grafana_panel_has_data
  kill "$flood"
  [[ $(bgp_updates) == "$before" ]]
  operator undrain ams fra
}

watch_before_dropping() {
  change_mesh "\$a [filter]\ncount_only = true"
  ip -n clients address add 198.51.100.3/24 dev uplink
  operator rules add 198.51.100.3
  wait_until "every site has the rule" eval 'operator rules status --json | jq -e "[.sites[]] == [.version, .version, .version]"'
  fetch --interface 198.51.100.3 -o /dev/null "$files/jumbo"
  operator explain 198.51.100.3 | grep count-only
  counts ams filter_waived || counts fra filter_waived || counts par filter_waived
  change_mesh 's/count_only = true/count_only = false/'
  refused "timed out" fetch --interface 198.51.100.3 --max-time 1 "$files/jumbo"
}

replace_certificates() {
  cp -r "$(home_of lon)"/profiles/viewer "$(home_of lon)/stolen"
  for node in lon dub-1 ams; do
    on lon seawall init mesh.toml --out profiles --renew "$node" --renew viewer
    reload "$node" "${nodes[@]}"
  done
  refused "revoked" on lon seawall --config stolen status
  on lon seawall --config profiles/viewer status --wait 120

  on dub-1 truncate --size=0 /etc/seawall/tls/payments.key
  refused "not a PEM private key" on dub-1 seawall reload
  fetch --cacert "$scratch/payments.pem" "$url"
  make_certificate
  for node in "${gateways[@]}"; do
    cp "$scratch"/payments.* "$(home_of "$node")"
    follow "each gateway" 1 "$node"
    on "$node" systemctl reload seawall-gateway
  done
  wait_until "the new certificate is served" fetch --cacert "$scratch/payments.pem" "$url"
}

rules_version() {
  operator rules status --json | jq .acknowledged
}

lose_the_store() {
  follow "the survivor, to force its store" 1 lon
  operator status --wait 120 >/dev/null
  follow "the operator's machine, to back up" 1 lon
  local rules version
  rules=$(operator rules list --json | jq 'del(.version, .rules[].since)')
  operator rules add 192.0.3.0/24
  version=$(rules_version)

  on lon sh -c 'systemctl stop seawall-forced && rm -r /var/lib/seawall/* && systemctl start seawall-controller'
  wait_until "status asks for a founding" eval 'operator status | grep "seawall found --force"'
  refused "founded before" operator found
  follow "the operator's machine, to found again" 1 lon
  wait_until "status asks for a restore" eval 'operator status | grep "lon lacks the rules"'
  follow "the operator's machine, to restore" 1 lon
  (($(rules_version) > version))
  [[ $(operator rules list --list recovered --json | jq -r '.rules[].rule') == "drop 192.0.3.0/24" ]]
  operator rules clear recovered
  [[ $(operator rules list --json | jq 'del(.version, .rules[].since)') == "$rules" ]]
}

# The site is left running, as a stolen one would be.
retire_a_site() {
  operator drain par
  unset 'nodes[-1]'
  change_mesh '/^# The third site/,/^# End/d'
  wait_until "the mesh shuts par out" eval 'on par systemctl show -P StatusText seawall-site | grep "Lacks a lease"'
  operator status --wait 120 --json | jq -e '[.sites[].name] == ["ams", "fra"]'
}

payer_port() {
  client ss -Htnp state established | awk -v mark="pid=$1," 'index($0, mark) { print $3; found = 1 } END { exit !found }'
}

operate() {
  ip netns exec clients python3 "$here/clients/client.py" "$url" "$scratch/payments.pem" 900 >"$scratch/payer.out" 2>&1 &
  local payer=$! port
  wait_until "the payer connects" payer_port "$payer"
  port=$(payer_port "$payer")

  for step in build_third_site add_a_service_and_a_site start_prometheus send_odd_packets reach_the_host_under_a_flood \
    watch_before_dropping replace_certificates lose_the_store retire_a_site; do
    echo "=== $step, at $SECONDS s"
    "$step"
  done
  [[ $(payer_port "$payer") == "$port" ]]
  kill "$payer"
}

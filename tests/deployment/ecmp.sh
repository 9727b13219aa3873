#!/usr/bin/env bash
# The last part of follow-guide: the guide's site of three machines, behind FRR with ECMP and BFD. Clients pay through
# it while machines join, drain, restart, die and stop, and the router upstream hears of none of that.
#
#                              ┌─ mad-1
#   clients ── router ── edge ─┼─ mad-2
#                              └─ mad-3
# shellcheck disable=SC2154 # follow-guide and machines.sh set the shared variables

mad=(mad-1 mad-2 mad-3)

# guide_block FIRST_LINE
guide_block() {
  sed -n "/^$1/,/^\`\`\`/p" "$guide" | sed '$d'
}

build_edge() {
  SYSTEMD_NSPAWN_API_VFS_WRITABLE=network boot edge "$checkout" # The guide sets a sysctl of its network.
  for machine in "${mad[@]}"; do boot "$machine" "$checkout"; done
  ip netns exec edge sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.{all,default}.rp_filter=0
  plug edge upstream 198.18.10.2/30 router edge 198.18.10.1/30
  ip -n edge route add default via 198.18.10.1
  for n in 1 2 3; do
    plug "mad-$n" uplink "198.18.1$n.2/30" edge "mad-$n" "198.18.1$n.1/30"
    plug_backhaul "mad-$n" "10.0.0.5$n"
  done
  guide_block 'router bgp 64601' | on edge tee /etc/frr/frr.conf >/dev/null
  follow "the site's router" 1 edge
  on router vtysh -c configure -c 'router bgp 64600' -c 'neighbor 198.18.10.2 remote-as 64601'
}

add_the_site() {
  guide_block '# A site of three machines' >"$scratch/mad.toml"
  change_mesh "\$r $scratch/mad.toml"
  for node in "${mad[@]}"; do
    cp "$scratch"/package/*.deb "$(home_of "$node")"
    hand_profile "$node"
    follow "every node" 1 "$node" >"$scratch/install.out"
    follow "every node" 2 "$node"
    on "$node" seawall check | grep "one of 3 machines at mad"
  done
  follow "each site" 1 mad-1
  wait_until "mad-1 announces" next_hops_are mad-1
  wait_until "the other sites can drain" operator drain ams fra
  wait_until "clients go to mad" routed_to edge
}

next_hops_are() {
  [[ $(ip -n edge route show 203.0.113.0/24 | grep -o 'mad-.' | sort | xargs) == "$*" ]]
}

in_service() {
  operator status --json | jq -e --argjson n "$1" '.sites[] | select(.name == "mad") |
    .machines_in_service == $n and .capacity_gbps == 10 * $n and
    ([.machines[] | select(.up and .bgp.sessions[0].exporting) | .steering.machines_in_service] | unique == [$n])'
}

heard_upstream() {
  on router vtysh -c 'show bgp neighbors 198.18.10.2 json' | jq -c 'map([.connectionsEstablished, .messageStats.updatesRecv])'
}

join_the_site() {
  follow "each site" 1 mad-2 mad-3
  nodes+=("${mad[@]}")
  wait_until "all three announce" next_hops_are "${mad[@]}"
  for node in "${mad[@]}"; do wait_until "$node carries connections" counts "$node" 'filter_packets_total.*established'; done
  wait_until "they share the site's limits" in_service 3
  operator status --wait 120 | grep -E '^mad +announcing \(3 of 3\)'
  operator capture mad --out mad.pcapng --packets 6 --verdict established --json | jq -e '.packets == 6'
  operator top mad
  operator rules counts
}

drain_a_machine() {
  follow "the operator's machine, to drain one machine" 1 lon
  wait_until "mad-2 is drained" next_hops_are mad-1 mad-3
  wait_until "two share the site's limits" in_service 2
  operator status | grep -E '^  mad-2 +drained'
  refused "no machine of mad would be left" operator drain mad-1 mad/mad-3
  follow "the operator's machine, to undrain one machine" 1 lon
  wait_until "mad-2 is back" next_hops_are "${mad[@]}"
}

upgrade_the_site() {
  follow "the operator's machine, to upgrade every machine" 1 lon | grep -c "has restarted" | grep -x 3
  next_hops_are "${mad[@]}"
}

# A frozen machine keeps its carrier, so only BFD can end its session before the hold time of 9 s.
lose_a_machine() {
  local began=${EPOCHREALTIME/./} took_ms
  echo 1 >"$cgroup/mad-3/cgroup.freeze"
  wait_until "BFD drops mad-3" next_hops_are mad-1 mad-2
  took_ms=$(((${EPOCHREALTIME/./} - began) / 1000))
  echo "the router dropped mad-3 after $took_ms ms"
  ((took_ms < 5000))
  wait_until "the site has two machines' capacity" in_service 2
  operator status | grep -x "mad-3 is down"
  echo 0 >"$cgroup/mad-3/cgroup.freeze"
  wait_until "mad-3 is back" next_hops_are "${mad[@]}"
}

stop_a_machine() {
  on mad-1 systemctl stop seawall-site
  next_hops_are mad-2 mad-3
}

prepend_together() {
  operator steering pin prepend-2 mad
  wait_until "the router upstream has the longer path" \
    eval "on router vtysh -c 'show bgp ipv4 203.0.113.0/24' | grep '64601 64512 64512 64512'"
  wait_until "both machines still share the load" next_hops_are mad-2 mad-3
}

open_connections() {
  client ss -Htn state established | awk '{ print $3 }' | sort
}

run_three_machines() {
  build_edge
  add_the_site
  wait_until "earlier clients have gone" eval '! has_connections 1'
  ip netns exec clients wrk --threads 1 --connections 64 --timeout 60s --duration 900s --script "$here/clients/paced.lua" \
    "$url" 200 >"$scratch/wrk.out" 2>&1 &
  local crowd=$! payer connections heard
  ip netns exec clients python3 "$here/clients/client.py" "$url" "$scratch/payments.pem" 900 >"$scratch/payer.out" 2>&1 &
  payer=$!
  wait_until "the clients are connected" has_connections 65
  connections=$(open_connections)
  heard=$(heard_upstream)

  for step in join_the_site drain_a_machine upgrade_the_site lose_a_machine stop_a_machine; do
    echo "=== $step, at $SECONDS s"
    "$step"
    [[ $(heard_upstream) == "$heard" ]]
  done
  prepend_together
  [[ $(open_connections) == "$connections" ]]
  kill "$payer"
  kill -INT "$crowd"
  wait "$crowd"
  grep 'requests in' "$scratch/wrk.out"
  if grep -E 'Socket errors|Non-2xx' "$scratch/wrk.out"; then return 1; fi
  echo "=== done, at $SECONDS s"
}
